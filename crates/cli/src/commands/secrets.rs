//! `feederwide rotate-keys` and `access-list`

use crate::exit::{Exit, bad_input};
use crate::folders;
use anyhow::Result;
use feederwide_provision::{PublisherLogin, Rotation, RotationStep, bundles_in};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct RotateKeys {
    /// The folder that holds all the bundles: the `--out` of `provision`.
    bundles: PathBuf,
}

pub fn rotate_keys(args: &RotateKeys) -> Result<Exit> {
    let Some(mut transaction) = folders::begin("rotate-keys", "", &[&args.bundles])? else {
        return Ok(Exit::Success);
    };
    let rotation = Rotation::plan(&args.bundles).map_err(bad_input)?;
    rotation.write(&mut transaction)?;
    let (done, then) = match rotation.step {
        RotationStep::Offer => ("1 of 3: new keys are accepted", "run this again"),
        RotationStep::Switch => ("2 of 3: new keys are used", "run this again"),
        RotationStep::Retire => ("3 of 3: old keys are refused", "the rotation is over"),
    };
    let rollout = "Copy each bundle's keys.json, host-keys.json and deposit-secret.json to its host, and send its node SIGHUP";
    folders::commit(transaction, &[format!("Step {done}.\n{rollout}. Once every host has it, {then}.")])?;
    Ok(Exit::Success)
}

#[derive(clap::Args)]
pub struct AccessList {
    /// The folder of all the bundles.
    bundles: PathBuf,
    /// The folder that `provision` wrote the broker's files into.
    #[arg(long, value_name = "DIR", default_value = "broker")]
    broker: PathBuf,
}

pub fn access_list(args: &AccessList) -> Result<Exit> {
    // What an interrupted run wrote may be out of date, so no run counts as a repeat.
    let request = feederwide_node::unix_micros().to_string();
    let Some(transaction) = folders::begin("access-list", &request, &[&args.bundles, &args.broker])? else {
        return Ok(Exit::Success);
    };
    let bundles = bundles_in(&args.bundles).map_err(bad_input)?;
    let login = PublisherLogin::read(&args.broker).map_err(bad_input)?;
    let list = feederwide_provision::AccessList::of(&login, &bundles).map_err(bad_input)?;
    list.write(&transaction.aside(&args.broker)?)?;
    folders::commit(transaction, &[])?;
    let (hosts, dir) = (bundles.len(), args.broker.display());
    say!("Wrote passwords and acl for {hosts} hosts into {dir}. Install them, and reload the broker.")?;
    Ok(Exit::Success)
}
