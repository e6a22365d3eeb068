# A transfer turned a meter round

Found by a tester of the operator's tools.

**How it showed.** A transfer fed a metered bus from its other side. The meter then showed the load behind it as export, and healthy solar was shed to nothing in every session.
The tie carried 233% of its rating, while the buses showed `applied` and the meter `working`.

**Cause.** A meter named only its bus, and counted as being on whichever line fed that.

**Fix.** A meter belongs to one line, and is not read while another feeds its bus. It may name the `parent`. Otherwise that is the bus's first one, which `change` notes in `sites.json`, also while the bus is switched out.
The meter is not turned round with the line, since that now feeds another bus, which may be on another host.

**Cost.** That line is not shed for until the transfer is undone. A meter on a later feed must name its parent. So must one whose fleet is provisioned anew during a transfer, since nothing in a case says which feed is the usual one.

**Tests.** `a_meter_is_read_only_while_its_line_feeds_its_bus` in the node, and `a_bundle_tells_which_buses_are_fed_over_another_line_than_at_first` in `provision`.
