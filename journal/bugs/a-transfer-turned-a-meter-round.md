# A transfer turned a meter round

Found by a tester of the operator's tools.

**How it showed.** A transfer fed a metered bus from its other side. The meter then showed the load behind it as export, and healthy solar was shed to nothing in every session.
The tie carried 233% of its rating, while the buses showed `applied` and the meter `working`.

**Cause.** A meter named only its bus, and counted as being on whichever line fed that.

**Fix.** A meter belongs to one line, and is not read while another feeds its bus. It may name the `parent`. Otherwise that is the bus's first one, which `change` notes in `sites.json`, also while the bus is switched out.
The meter is not turned round with the line, since that now feeds another bus, which may be on another host.

**Cost.** That line is not shed for until the transfer is undone. A meter on a later feed must name its parent. So must one whose fleet is provisioned during a transfer that no old bundle tells of, since nothing in a case says which feed is the usual one.

**Tests.** `a_meter_is_read_only_while_its_line_feeds_its_bus` in the node, and `a_bundle_tells_which_buses_are_fed_over_another_line_than_at_first` in `provision`.

## Provisioning forgot the line

The tester of that fix got the same 233% in two ways: with a section that was switched out when the fleet was provisioned and was then fed from the tie, and by provisioning anew during a transfer.
The tester also read that a bus which is put into a metered line turned the meter off, with only a line in the log.

**Cause.** The first parent came only from the sites of the bundles that `change` was changing. A bus without supply has no site, and `provision` took only the caps from the old bundles.

**Fix.** A new bus without supply gets its parent from `buses.csv`. `provision` carries the first parents over, and says so. If only new buses lie between a bus and its first parent, and no switch joins the two, the nearest takes that one's place.
`validate` warns of each meter that is not read.

**Cost.** Another network's bundles in `bundles` can turn meters off. `provision` and `validate` both say so.

**Tests.** `provisioning_keeps_the_first_parents` and `a_bus_that_is_put_into_a_line_leaves_its_meter_on_the_feed` in `provision`.

`provision` at first took parents from the folders of retired hosts too, so a bus that was added again elsewhere lost its meter. The tester of that fix found it, and such folders now give only caps (`a_retired_hosts_folder_names_no_first_parent`).
