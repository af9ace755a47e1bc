# A discard could drop the intact updates of a non-finite sum (no bug)

**Found by** a reading of `deferStep` (a model).

**Claim.** If a group's buffer becomes non-finite, the epoch stalls, and a discard drops all of that group's updates of the epoch.

**Why no accepted input reaches it.** An update adds its coefficient times its clipped delta, over the buffer's scale. The weight is at most 2.5 and the divisor at least 0.01.
The clipped norm is at most the largest accepted one, 10⁶ times the root of 2²³ parameters, and the scale at least 10⁻¹⁵. So a term is below 10²⁷, and a buffer would need 10¹¹ such updates to overflow.
The sums of squares can overflow, and saturate. The discard stays as a guard against a defect, needs the operator's command for that epoch, and is counted in its event.
