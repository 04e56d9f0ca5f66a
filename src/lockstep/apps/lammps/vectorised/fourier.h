// Takes the place of `fft_3d` in a LAMMPS that was built with KISS FFT, as the wheel was.
//
// LAMMPS still moves the grid between the ranks. The transforms along each axis take four lines at a
// time, in Stockham's form of Cooley and Tukey's algorithm, with the radices 4, 2, 3 and 5.

#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

struct remap_plan_3d;
void remap_3d(double *from, double *to, double *buffer, remap_plan_3d *);

namespace fourier {

struct Plan {  // The start of LAMMPS's. A grid moves before each axis, and after the last.
  remap_plan_3d *moves[4];
  double *copy, *buffer;
  int totals[3], lengths[3], moves_to_copy[3], is_scaled;
};

typedef double Lanes __attribute__((vector_size(32), aligned(8)));

struct Number {
  Lanes re, im;
  Number operator+(const Number &o) const { return {re + o.re, im + o.im}; }
  Number operator-(const Number &o) const { return {re - o.re, im - o.im}; }
  Number operator*(double factor) const { return {re * factor, im * factor}; }
  Number turned() const { return {im, -re}; }  // Times -i.
  Number times(const double *w) const { return {re * w[0] - im * w[1], re * w[1] + im * w[0]}; }
};

template <int RADIX>
void butterfly(Number *a) {
  if constexpr (RADIX == 2) {
    const Number sum = a[0] + a[1];
    a[1] = a[0] - a[1], a[0] = sum;
  } else if constexpr (RADIX == 3) {
    const Number sum = a[1] + a[2], middle = a[0] - sum * 0.5, side = (a[1] - a[2]).turned() * 0.86602540378443864676;
    a[0] = a[0] + sum, a[1] = middle + side, a[2] = middle - side;
  } else if constexpr (RADIX == 4) {
    const Number p = a[0] + a[2], q = a[0] - a[2], r = a[1] + a[3], s = (a[1] - a[3]).turned();
    a[0] = p + r, a[1] = q + s, a[2] = p - r, a[3] = q - s;
  } else {
    constexpr double C1 = 0.30901699437494742410, C2 = -0.80901699437494742410, S1 = 0.95105651629515357212, S2 = 0.58778525229247312917;
    const Number p = a[1] + a[4], q = a[2] + a[3], r = (a[1] - a[4]).turned(), s = (a[2] - a[3]).turned();
    const Number m1 = a[0] + p * C1 + q * C2, m2 = a[0] + p * C2 + q * C1, n1 = r * S1 + s * S2, n2 = r * S2 - s * S1;
    a[0] = a[0] + p + q, a[1] = m1 + n1, a[4] = m1 - n1, a[2] = m2 + n2, a[3] = m2 - n2;
  }
}

// Splits `stride` interleaved transforms of `length` into RADIX times as many.
template <int RADIX>
void stage(const Number *__restrict from, Number *__restrict to, int length, int stride, const double *roots) {
  for (int p = 0, part = length / RADIX; p < part; p++)
    for (int q = 0; q < stride; q++) {
      Number a[RADIX];
      for (int k = 0; k < RADIX; k++) a[k] = from[q + stride * (p + k * part)];
      butterfly<RADIX>(a);
      for (int k = 0; k < RADIX; k++) to[q + stride * (RADIX * p + k)] = k && p ? a[k].times(roots + 2 * k * p * stride) : a[k];
    }
}

inline bool has_small_factors(int length) {
  for (int factor : {2, 3, 5})
    while (length % factor == 0) length /= factor;
  return length == 1;
}

// The backward transform is the forward one with the two parts of each number swapped.
inline void along_lines(double *data, int total, int length, bool is_forward) {
  static std::map<int, std::vector<double>> all_roots;
  std::vector<double> &roots = all_roots[length];
  for (int k = roots.size() / 2; k < length; k++) roots.insert(roots.end(), {std::cos(2 * M_PI * k / length), -std::sin(2 * M_PI * k / length)});
  std::vector<Number> room(2 * length);
  for (int first = 0, count = total / length; first < count; first += 4) {
    double *lines[4];  // The last may count more than once.
    for (int n = 0; n < 4; n++) lines[n] = data + 2 * size_t(length) * std::min(first + n, count - 1);
    Number *from = room.data(), *to = from + length;
    const int re = !is_forward, im = is_forward;
    const auto lanes = [&](int at) { return Lanes{lines[0][at], lines[1][at], lines[2][at], lines[3][at]}; };
    for (int k = 0; k < length; k++) from[k] = {lanes(2 * k + re), lanes(2 * k + im)};
    for (int left = length, stride = 1; left > 1; std::swap(from, to)) {
      const int radix = left % 4 == 0 ? 4 : left % 2 == 0 ? 2 : left % 3 == 0 ? 3 : 5;
      (radix == 4 ? stage<4> : radix == 2 ? stage<2> : radix == 3 ? stage<3> : stage<5>)(from, to, left, stride, roots.data());
      left /= radix, stride *= radix;
    }
    for (int k = 0; k < length; k++)
      for (int n = 0; n < 4; n++) lines[n][2 * k + re] = from[k].re[n], lines[n][2 * k + im] = from[k].im[n];
  }
}

// Returns whether it can do that plan. A `sign` of 1 is forward.
inline int transform(double *data, double *out, int sign, const Plan *plan) {
  if (plan->is_scaled || !std::all_of(plan->lengths, plan->lengths + 3, has_small_factors)) return false;
  for (int axis = 0; axis < 3; axis++) {
    if (plan->moves[axis]) {
      double *target = plan->moves_to_copy[axis] ? plan->copy : out;
      remap_3d(data, target, plan->buffer, plan->moves[axis]), data = target;
    }
    along_lines(data, plan->totals[axis], plan->lengths[axis], sign == 1);
  }
  if (plan->moves[3]) remap_3d(data, out, plan->buffer, plan->moves[3]);
  return true;
}

}  // namespace fourier
