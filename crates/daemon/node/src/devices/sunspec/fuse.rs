//! A timer of the kernel that ends a connection before a paused process can write to it.
//!
//! Any check comes before the write, and the process can be stopped between the two. But a timer runs on meanwhile, and its
//! signal is handled before the thread that it is for executes another instruction. The handler shuts the socket, so the
//! write fails. That holds for every pause in which the machine's clock runs on, or catches up.

#![expect(unsafe_code, reason = "no crate sends a timer's signal to one thread, and handles it there")]

use std::io;
use std::marker::PhantomData;
use std::os::fd::RawFd;
use std::ptr::null_mut;
use std::sync::Once;
use std::time::Duration;

/// The thread that lit it must make the write and drop it, as on the daemon's runtime, which has only one.
pub(super) struct Fuse<'a> {
    timer: usize,
    /// The borrow keeps the socket open, so the signal cannot hit another that has been given its number.
    owner: PhantomData<&'a ()>,
}

impl<'a> Fuse<'a> {
    /// `_owner` must keep `socket` open for as long as it lives.
    pub fn light<T>(_owner: &'a T, socket: RawFd, length: Duration) -> io::Result<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: zero is valid for each of these C structures, every pointer outlives its call, and `blow` makes only a
        // call that a signal handler may make.
        unsafe {
            HANDLER.call_once(|| {
                let mut action: libc::sigaction = std::mem::zeroed();
                action.sa_sigaction = blow as *const () as usize;
                action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
                assert_eq!(libc::sigaction(libc::SIGRTMIN(), &action, null_mut()), 0, "the signal is valid");
            });
            // A process inherits the signals that its parent had blocked.
            let mut signals: libc::sigset_t = std::mem::zeroed();
            libc::sigemptyset(&mut signals);
            libc::sigaddset(&mut signals, libc::SIGRTMIN());
            assert_eq!(libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, null_mut()), 0, "the set is valid");
            let mut event: libc::sigevent = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::gettid();
            event.sigev_value.sival_ptr = socket as usize as *mut libc::c_void;
            let mut timer = null_mut();
            if libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) != 0 {
                return Err(io::Error::last_os_error());
            }
            let (fuse, mut setting) =
                (Self { timer: timer as usize, owner: PhantomData }, std::mem::zeroed::<libc::itimerspec>());
            (setting.it_value.tv_sec, setting.it_value.tv_nsec) =
                (length.as_secs() as _, length.subsec_nanos() as _);
            if libc::timer_settime(timer, 0, &setting, null_mut()) != 0 {
                return Err(io::Error::last_os_error());
            }
            Ok(fuse)
        }
    }
}

impl Drop for Fuse<'_> {
    fn drop(&mut self) {
        // SAFETY: the timer is this fuse's own. A signal that is pending is handled as the call returns.
        unsafe { libc::timer_delete(self.timer as libc::timer_t) };
    }
}

extern "C" fn blow(_: libc::c_int, signal: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes a valid `signal`, and one from a timer carries the value that `light` gave it.
    unsafe {
        let errno = *libc::__errno_location();
        if (*signal).si_code == libc::SI_TIMER {
            libc::shutdown((*signal).si_value().sival_ptr as usize as RawFd, libc::SHUT_WR);
        }
        *libc::__errno_location() = errno;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;

    #[test]
    fn it_blows_although_the_process_was_started_with_its_signal_blocked() {
        // SAFETY: the set outlives the calls, which affect this thread alone.
        unsafe {
            let mut signals: libc::sigset_t = std::mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGRTMIN());
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, null_mut());
        }
        let (near, mut far) = UnixStream::pair().unwrap();
        let _fuse = Fuse::light(&near, near.as_raw_fd(), Duration::from_millis(1)).unwrap();
        far.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let is_ended = (0..2).any(|_| far.read(&mut [0]).is_ok());
        assert!(is_ended && (&near).write(&[0]).is_err());
    }
}
