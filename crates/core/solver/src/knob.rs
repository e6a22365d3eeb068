//! Constants that an experiment can set from the environment, as `K_name=value`.
#![allow(clippy::disallowed_methods)]

/// The value of `K_name`, or the default.
#[macro_export]
macro_rules! k {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<f64> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| std::env::var(concat!("K_", $name)).map_or($default, |text| text.parse().unwrap()))
    }};
}
