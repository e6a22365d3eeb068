# The checks passed too much under orders, and gave one false alarm

**Found** by reading `verify`, and by sweeps.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| No excursion was judged in a run with an order. | Such a run counted as disturbed. | A cap excuses one only where it overrides a setpoint. Three of 1,500 mixed seeds then failed, which are open. | `a_record_on_disk_is_judged_within_its_cap` |
| Any silent device excused a lapsed cap at its bus, for a minute. | The check shared its rule with fallbacks. | It counts for that device alone, and for as long as an order takes. Any fault of the host still counts. | none of its own |
| A cap above `p_max` passed if that exceeded the sun. So did any cap within a step of the sun. | The check saw only the range that was cut to the sun. | It reads the forecast, and allows only the one level that serves. | `a_cap_above_the_sun_keeps_to_p_max_or_is_the_only_level_that_serves` |
| Any declared excess allowed a range the whole of both sides of a curve, and far corners were never judged. | Both rules were wider than their reasons. | The curve counts at the declared voltage. Far corners count unless the step has both powers. | none of its own |
| Five seeds broke promise 2 with a bridge at 100%. | Each fallback cap was above its rating, so that limit was the fallback. | The watch knows that. | `a_limit_of_the_whole_rating_is_a_stray_only_above_a_fallback_cap` |

**A failed attempt.** At first only a cap that cut a setpoint excused an excursion. But a restarted controller parks a device, and the record has no row for that, also once the cap is lifted.

**Cost.** None in the product.
