# A NEP of GPUMD 5.3 was computed with another invariant

An independent test of `md` read GPUMD's history. In 5.3 the fifth number of `l_max` means the invariant 1122, and from 5.4 on 123, with as many parameters. Two atoms had +3.52 eV in place of -2.39.

5.3 writes exactly five numbers, of which the second is 0 or 1. Later releases write 0 or 2 there. So a 1 marks a file of 5.3, and with a 0 and five numbers it could be of either. Both are refused, with a line that only a later release can mean.

Test: `test_other_variants_are_refused_by_name`.
