# A safe cap was above the plant's own limit

Found by running the studies on small cases, and checking their answers by power flows.

**How it showed.** A plant that may export 700 kW got a cap of 1,500 kW.

**Cause.** The search began from the sun alone.

**Fix.** It begins from the most that any session lets the plant give. One session with a `p_max_kw` of 0 therefore changes nothing.

**Test.** `a_plant_s_own_limit_is_no_curtailment_and_bounds_its_cap`.
