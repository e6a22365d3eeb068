# Dear losses ended the sharing

**Found.** By following the runbook's advice to raise `loss_price`, under a rule of fairness. At 500, equal plants behind one rating lost 0 to 47%, as with no rule.

**Cause.** No plant bid under 15% of the price of losses. At that price the floor was above every plant's own price, so none made an offer.

**Fix.** The 15% stood for the losses on a plant's path. Where it would take over 30% of the plant's price, the floor is now that share, or a bound on those losses if that is more. At the usual prices nothing changes.

**Cost.** One pass over the buses for each session. On a path that really loses more than the plant earns, there is still no offer, and curtailing it then pays anyway.

**Test.** `fairness::a_rule_still_spares_the_worst_plant_where_losses_are_dear`.
