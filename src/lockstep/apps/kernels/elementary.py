"""Elementary functions whose digits are the same on every processor.

NumPy and the C library choose their code for `exp`, `log` and the like by the processor, and the
choices differ in the last digit. These use only operations that IEEE 754 rounds exactly. Each is
within a few units in the last place. They take numbers, in Python or in a Numba kernel.
"""

import math
from fractions import Fraction
from typing import Any

import numpy as np

from lockstep.apps.kernels.kernel import also_compiled


def _in_parts(digits: str, count: int) -> tuple[float, ...]:
    """A constant as a sum. All parts but the last are short, so their multiples are exact."""
    rest, parts = Fraction(digits), []
    for _ in range(count - 1):
        parts.append(float(np.float32(float(rest))))
        rest -= Fraction(parts[-1])
    return (*parts, float(rest))


LOG_2 = _in_parts("0.693147180559945309417232121458176568075500134", 2)
_HALF_PI = _in_parts("1.570796326794896619231321691639751442098584700", 3)
PER_LOG_2, _ROOT_2 = 1 / sum(LOG_2), math.sqrt(2)
_MANTISSA_BITS, _BIAS, _TINY = 52, 1023, 2.0**-1022
_TENS_MAX = 308
_TENS = np.array([float(f"1e{each}") for each in range(-_TENS_MAX, _TENS_MAX + 1)])
_WHOLE_POWER_MAX = 64
_HUGE = 1e100  # Its square is still finite.

# Taylor series, with the highest power first.
EXP = tuple(1 / math.factorial(n) for n in range(13, 1, -1))
SIN = tuple((-1) ** n / math.factorial(2 * n + 1) for n in range(8, 0, -1))
COS = tuple((-1) ** n / math.factorial(2 * n) for n in range(8, 0, -1))
ATANH = tuple(1 / (2 * n + 1) for n in range(11, 0, -1))


@also_compiled
def _series(terms: Any, x: float) -> float:
    total = 0.0
    for term in terms:
        total = total * x + term
    return total


@also_compiled
def _two_to(n: int) -> Any:
    return np.int64(n + _BIAS << _MANTISSA_BITS).view(np.float64)


@also_compiled
def _small_expm1(x: float) -> float:
    return x + x * x * _series(EXP, x)


@also_compiled
def _scaled_exp(small: float, twos: int) -> Any:
    # In two factors, so that the result can overflow or become subnormal.
    return (1 + _small_expm1(small)) * _two_to(twos >> 1) * _two_to(twos - (twos >> 1))


@also_compiled
def exp(x: float) -> Any:
    bounded = min(x, 710.0) if x > -746.0 else -746.0
    twos = np.rint(bounded * PER_LOG_2)
    value = _scaled_exp(bounded - twos * LOG_2[0] - twos * LOG_2[1], int(twos))
    return value if x == x else x


@also_compiled
def exp2(x: float) -> Any:
    bounded = min(x, 1025.0) if x > -1076.0 else -1076.0
    twos = np.rint(bounded)
    value = _scaled_exp((bounded - twos) / PER_LOG_2, int(twos))
    return value if x == x else x


@also_compiled
def expm1(x: float) -> Any:
    return _small_expm1(x) if abs(x) < 0.35 else exp(x) - 1


@also_compiled
def log(x: float) -> Any:
    lift = 64 if x < _TINY else 0
    bits = np.float64(x * _two_to(lift)).view(np.int64)
    mantissa = np.int64(bits & (1 << _MANTISSA_BITS) - 1 | _BIAS << _MANTISSA_BITS).view(np.float64)
    twos = float((bits >> _MANTISSA_BITS) - _BIAS - lift + int(mantissa > _ROOT_2))
    excess = (mantissa / 2 if mantissa > _ROOT_2 else mantissa) - 1
    s = excess / (2 + excess)
    near_one = excess - s * (excess - 2 * s * s * _series(ATANH, s * s))
    value = twos * LOG_2[0] + (near_one + twos * LOG_2[1])
    return value if 0 < x < math.inf else -math.inf if x == 0 else x if x > 0 else math.nan


@also_compiled
def log1p(x: float) -> Any:
    rounded = 1.0 + x
    return x if rounded == 1 or x == math.inf else log(rounded) * (x / (rounded - 1))


@also_compiled
def power(x: float, y: float) -> Any:
    """Its error grows with `y`, as the effect of a rounded `x` does."""
    is_whole = y == np.floor(y)
    if is_whole and abs(y) <= _WHOLE_POWER_MAX:
        value, square, left = 1.0, float(x), int(abs(y))
        while left:
            value, left = value * square if left & 1 else value, left >> 1
            square = square * square if left else square
        return value if y >= 0 else 1 / value
    if y == 0.5 and x > 0:
        return np.sqrt(x)
    if x < 0 and is_whole:
        return exp(y * log(-x)) * (-1 if y % 2 else 1)
    return exp(y * log(x))


@also_compiled
def cbrt(x: float) -> Any:
    guess = exp(log(abs(x)) / 3)
    better = guess + (abs(x) / (guess * guess) - guess) / 3 if 0 < guess < math.inf else guess
    return math.copysign(better, x)


@also_compiled
def _sine(x: float, quarters: int) -> float:
    """The sine, that many quarter turns further on."""
    turned = np.rint(x * (2 / math.pi))
    rest = x - turned * _HALF_PI[0] - turned * _HALF_PI[1] - turned * _HALF_PI[2]
    square, quarter = rest * rest, (int(turned) if abs(turned) < 2.0**62 else 0) + quarters
    odd, even = rest + rest * square * _series(SIN, square), 1 + square * _series(COS, square)
    value: float = even if quarter & 1 else odd
    return -value if quarter & 2 else value


@also_compiled
def sin(x: float) -> Any:
    return _sine(x, 0)


@also_compiled
def cos(x: float) -> Any:
    return _sine(x, 1)


@also_compiled
def arctan(x: float) -> Any:
    small = 1 / abs(x) if abs(x) > 1 else float(abs(x))
    for _ in range(2):  # Each turn halves the angle.
        small /= 1 + math.sqrt(1 + small * small)
    angle = 4 * (small - small * small * small * _series(ATANH, -small * small))
    return math.copysign(math.pi / 2 - angle if abs(x) > 1 else angle, x)


@also_compiled
def log2(x: float) -> Any:
    value = log(x) / log(2.0)
    is_power = 0 < x < math.inf and math.frexp(x)[0] == 0.5
    return np.rint(value) if is_power else value


@also_compiled
def log10(x: float) -> Any:
    value = log(x) / log(10.0)
    is_power = abs(value) < _TENS_MAX and x == _TENS[int(np.rint(value)) + _TENS_MAX]
    return np.rint(value) if is_power else value


@also_compiled
def tan(x: float) -> Any:
    return sin(x) / cos(x)


@also_compiled
def arcsin(x: float) -> Any:
    return arctan(x / np.sqrt((1 - x) * (1 + x)))


@also_compiled
def arccos(x: float) -> Any:
    return 2 * arctan(np.sqrt(1 - x) / np.sqrt(1 + x))


@also_compiled
def arctan2(y: float, x: float) -> Any:
    angle = arctan(0.0 if y == 0 else 1.0 if abs(y) == abs(x) else abs(np.divide(y, x)))
    return math.copysign(math.pi - angle if np.signbit(x) else angle, y)


@also_compiled
def sinh(x: float) -> Any:
    return (expm1(x) - expm1(-x)) / 2


@also_compiled
def cosh(x: float) -> Any:
    return (exp(x) + exp(-x)) / 2


@also_compiled
def tanh(x: float) -> Any:
    fall = expm1(-2 * abs(x))
    return math.copysign(fall / (fall + 2), x)


@also_compiled
def arcsinh(x: float) -> Any:
    if abs(x) > _HUGE:
        return math.copysign(log(abs(x)) + log(2.0), x)
    return math.copysign(log1p(abs(x) + x * x / (1 + math.sqrt(1 + x * x))), x)


@also_compiled
def arccosh(x: float) -> Any:
    return log1p(x - 1 + np.sqrt(x - 1) * np.sqrt(x + 1))


@also_compiled
def arctanh(x: float) -> Any:
    return (log1p(x) - log1p(-x)) / 2
