# A switched-out section forgot its longer timer

Found by trying the operator's commands on real processes.

**How it showed.** `revert_s` went from 240 to 30 while a section had no supply. When it returned, a bus applied a new session after 32 s, beside a silent inverter that still held the old one.

**Cause.** Only buses with supply were told of a lowered timer, and the next change no longer knew the old one. Provisioning anew skipped such sections too.

**Fix.** Both count the devices without supply. It costs nothing.

**Test.** `a_timer_that_is_shortened_is_remembered_for_a_section_without_supply`.
