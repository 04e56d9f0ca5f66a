// The pairs of styles whose Coulomb term goes with a long-range solver.
//
// It takes LAMMPS's own list and its own table of that term, so it keeps nothing between timesteps
// and differs only by rounding. A first pass over an atom's neighbours picks those within the cutoff.
// The few that are bonded, or closer than the table begins, go to the stock style's `single`.

#pragma once

#include <immintrin.h>

#include <array>
#include <cmath>
#include <cstdio>
#include <string>
#include <vector>

#include "atom.h"
#include "force.h"
#include "neigh_list.h"
#include "pair.h"

using namespace LAMMPS_NS;

class Charges {
 public:
  enum Form { NONE, LJ, BUCKINGHAM, CHARMM } form = NONE;
  double coulomb = 0, rest = 0;  // The energies of the last call.
  double cutoff = 0;             // The longest. Within a hybrid, LAMMPS does not note it.

  static Form form_of(const std::string &style) {
    return style == "lj/cut/coul/long" ? LJ : style == "buck/coul/long" ? BUCKINGHAM : style == "lj/charmm/coul/long" ? CHARMM : NONE;
  }

  // A restart file is the only place where a style gives all its coefficients, with all digits.
  void prepare(Pair *pair, int count, bool is_shifted) {
    types = count + 1;
    std::vector<char> text(1024 + 48 * size_t(types) * types);
    FILE *file = fmemopen(text.data(), text.size(), "w");
    if (!file) throw std::bad_alloc();
    pair->write_restart_settings(file);
    const char *at = text.data() + 2 * ftell(file);
    pair->write_restart(file), fclose(file);

    double settings[3];  // CHARMM's begin with the two cutoffs between which it fades.
    memcpy(settings, text.data(), sizeof settings);
    inner = settings[0] * settings[0], outer = settings[1] * settings[1], coulomb_reach = std::pow(settings[1 + (form == CHARMM)], 2);
    std::vector<std::array<double, 4>> given(types * types);
    for (int a = 1; a < types; a++)
      for (int b = a; b < types; b++) {
        const size_t bytes = pair->setflag[a][b] ? 8 * (form == LJ ? 3 : 4) : 0;
        memcpy(&given[a * types + b], at + sizeof(int), bytes), at += sizeof(int) + bytes;
      }
    rows.assign(types * types, {});
    for (int a = 1; a < types; a++)
      for (int b = a; b < types; b++) {
        auto own = given[a * types + b];
        const auto &p = given[a * types + a], &q = given[b * types + b];
        if (!pair->setflag[a][b]) {
          if (form == BUCKINGHAM || !pair->setflag[a][a] || !pair->setflag[b][b]) continue;
          own = {pair->mix_energy(p[0], q[0], p[1], q[1]), pair->mix_distance(p[1], q[1]), pair->mix_distance(p[2], q[2])};
        }
        if (form == CHARMM) own[2] = settings[1];
        rows[a * types + b] = rows[b * types + a] = row_of(own, is_shifted && form != CHARMM);
      }
    farthest = coulomb_reach;
    for (const Row &row : rows) farthest = std::max(farthest, row.reach);
    cutoff = std::sqrt(farthest);
    lines.resize(2 << pair->ncoultablebits);
    for (size_t n = 0, half = lines.size() / 2; n < half; n++) {
      const double force = pair->dftable[n] * pair->drtable[n], energy = pair->detable[n] * pair->drtable[n];
      lines[n] = {pair->ftable[n] - force * pair->rtable[n], force};
      lines[half + n] = {pair->etable[n] - energy * pair->rtable[n], energy};
    }
  }

  // A point is a position and a charge, and a row of `out` a force and an energy. Both have one more
  // than there are atoms, which pads the lists. `near` has room for any atom's neighbours, and eight.
  void evaluate(LAMMPS *lmp, Pair *pair, double *points, double *out, int *near, bool has_energies) {
    const Atom *atom = lmp->atom;
    const size_t all = atom->nlocal + atom->nghost;
    for (size_t i = 0; i < all; i++) _mm256_storeu_pd(points + 4 * i, V{atom->x[i][0], atom->x[i][1], atom->x[i][2], atom->q[i]});
    _mm256_storeu_pd(points + 4 * all, V{1e6 * cutoff + 1e9, 0, 0, 0});
    coulomb = rest = 0;
    using Pass = void (Charges::*)(LAMMPS *, Pair *, const double *, double *, int *);
    static constexpr Pass passes[][2] = {{&Charges::pass<LJ, false>, &Charges::pass<LJ, true>},
                                         {&Charges::pass<BUCKINGHAM, false>, &Charges::pass<BUCKINGHAM, true>},
                                         {&Charges::pass<CHARMM, false>, &Charges::pass<CHARMM, true>}};
    (this->*passes[form - LJ][has_energies])(lmp, pair, points, out, near);
  }

 private:
  using V = __m256d;
  using Quartet = std::array<V, 4>;
  // The energy is `repulsion` times r^-12 or exp(-r * `steepness`), less `attraction` r^-6 and `shift`.
  struct Row { double repulsion, attraction, reach, steepness, shift; };
  struct Line { double constant, slope; };  // In the square of the distance.

  int types = 0;
  double inner = 0, outer = 0, coulomb_reach = 0, farthest = 0;  // Squares, like a row's `reach`.
  std::vector<Row> rows;
  std::vector<Line> lines;  // Those of the force, and then those of the energy.

  Row row_of(const std::array<double, 4> &given, bool is_shifted) const {
    const double end = given[form == BUCKINGHAM ? 3 : 2], sixth = std::pow(given[1], 6);
    Row row = {4 * given[0] * sixth * sixth, 4 * given[0] * sixth, end * end, 0, 0};
    if (form == BUCKINGHAM) row = {given[0], given[2], row.reach, 1 / given[1], 0};
    if (is_shifted && end > 0) {
      const double wall = form == BUCKINGHAM ? std::exp(-end * row.steepness) : std::pow(end, -12);
      row.shift = row.repulsion * wall - row.attraction * std::pow(end, -6);
    }
    return row;
  }

  static V all_of(double value) { return _mm256_set1_pd(value); }
  static V fma(V a, V b, V c) { return _mm256_fmadd_pd(a, b, c); }
  static V below(V a, V b) { return _mm256_cmp_pd(a, b, _CMP_LT_OQ); }
  static double sum(V a) { return (a[0] + a[1]) + (a[2] + a[3]); }
  static V halves(const double *low, const double *high) {  // GCC 9 lacks `_mm256_loadu2_m128d`.
    return _mm256_insertf128_pd(_mm256_castpd128_pd256(_mm_loadu_pd(low)), _mm_loadu_pd(high), 1);
  }

  // Four rows of four numbers, as their columns.
  static Quartet columns(const double *a, const double *b, const double *c, const double *d) {
    const V p = halves(a, c), q = halves(b, d), r = halves(a + 2, c + 2), s = halves(b + 2, d + 2);
    return {_mm256_unpacklo_pd(p, q), _mm256_unpackhi_pd(p, q), _mm256_unpacklo_pd(r, s), _mm256_unpackhi_pd(r, s)};
  }

  static V exponential(V x) {  // Of numbers below zero, to the last bit or two.
    x = _mm256_max_pd(x, all_of(-700));
    const V magic = all_of(0x1.8p52), shifted = fma(x, all_of(M_LOG2E), magic), whole = shifted - magic;
    const V part = fma(whole, all_of(-0x1.abc9e3b39803fp-56), fma(whole, all_of(-M_LN2), x)), square = part * part;
    V even = all_of(1 / 479001600.), odd = all_of(1 / 6227020800.);
    static constexpr double terms[] = {3628800, 39916800, 40320, 362880, 720, 5040, 24, 120, 2, 6, 1, 1};
#pragma GCC unroll 6
    for (int n = 0; n < 12; n += 2) even = fma(even, square, all_of(1 / terms[n])), odd = fma(odd, square, all_of(1 / terms[n + 1]));
    return V(_mm256_add_epi64(__m256i(fma(odd, part, even)), _mm256_slli_epi64(__m256i(shifted), 52)));
  }

  static V looked_up(const Line *table, const int *at, V square) {
    const V p = halves(&table[at[0]].constant, &table[at[2]].constant), q = halves(&table[at[1]].constant, &table[at[3]].constant);
    return fma(_mm256_unpackhi_pd(p, q), square, _mm256_unpacklo_pd(p, q));
  }

  template <bool HAS_ENERGIES>
  void by_stock(LAMMPS *lmp, Pair *pair, int i, int entry, const double *points, double *out) {
    const int j = entry & NEIGHMASK, bond = entry >> SBBITS & 3, a = lmp->atom->type[i], b = lmp->atom->type[j];
    const V apart = _mm256_loadu_pd(points + 4 * size_t(i)) - _mm256_loadu_pd(points + 4 * size_t(j));
    const double square = apart[0] * apart[0] + apart[1] * apart[1] + apart[2] * apart[2];
    if (!(square < pair->cutsq[a][b])) return;
    const double charged = lmp->force->special_coul[bond];
    double push, unused, energy = pair->single(i, j, a, b, square, charged, lmp->force->special_lj[bond], push);
    for (int k = 0; k < 3; k++) out[4 * size_t(i) + k] += push * apart[k], out[4 * size_t(j) + k] -= push * apart[k];
    if (!HAS_ENERGIES) return;
    const double of_charges = pair->single(i, j, a, b, square, charged, 0, unused);
    coulomb += of_charges, rest += energy - of_charges;
    out[4 * size_t(i) + 3] += energy / 2, out[4 * size_t(j) + 3] += energy / 2;
  }

  // Returns how many it has put into `near`.
  template <bool HAS_ENERGIES>
  int pick(LAMMPS *lmp, Pair *pair, int i, const double *points, double *out, int *near) {
    static constexpr auto orders = [] {  // For each mask, the places of its bits.
      std::array<std::array<int, 4>, 16> made{};
      for (int mask = 0; mask < 16; mask++)
        for (int bit = 0, count = 0; bit < 4; bit++)
          if (mask >> bit & 1) made[mask][count++] = bit;
      return made;
    }();
    const int *from = pair->list->firstneigh[i], count = pair->list->numneigh[i];
    const double *own = points + 4 * size_t(i);
    const V x = all_of(own[0]), y = all_of(own[1]), z = all_of(own[2]);
    const V reach = all_of(farthest), start = all_of(pair->tabinnersq * (1 + 1e-9));
    int *to = near, last[4];
    for (int n = 0; n < count; n += 4, from += 4) {
      if (count - n < 4) {
        for (int k = 0; k < 4; k++) last[k] = k < count - n ? from[k] : lmp->atom->nlocal + lmp->atom->nghost;
        from = last;
      }
      const auto at = [&](int k) { return points + 4 * size_t(from[k] & NEIGHMASK); };
      const Quartet other = columns(at(0), at(1), at(2), at(3));
      const V dx = x - other[0], dy = y - other[1], dz = z - other[2], square = fma(dz, dz, fma(dy, dy, dx * dx));
      const __m128i entries = _mm_loadu_si128((const __m128i *)from);
      const int is_plain = _mm_movemask_ps(__m128(_mm_cmpeq_epi32(_mm_srli_epi32(entries, SBBITS), _mm_setzero_si128())));
      const int is_ours = is_plain & _mm256_movemask_pd(below(start, square)), is_near = _mm256_movemask_pd(below(square, reach));
      for (int left = is_near & ~is_ours; __builtin_expect(left, 0); left &= left - 1)
        by_stock<HAS_ENERGIES>(lmp, pair, i, from[__builtin_ctz(left)], points, out);
      _mm_storeu_ps((float *)to, _mm_permutevar_ps(__m128(entries), _mm_loadu_si128((const __m128i *)&orders[is_near & is_ours])));
      to += __builtin_popcount(is_near & is_ours);
    }
    return to - near;
  }

  template <Form FORM, bool HAS_ENERGIES>
  void pass(LAMMPS *lmp, Pair *pair, const double *points, double *out, int *near) {
    const int *type = lmp->atom->type, padding = lmp->atom->nlocal + lmp->atom->nghost;
    const __m128i bits = _mm_set1_epi32(pair->ncoulmask), shift = _mm_cvtsi32_si128(pair->ncoulshiftbits);
    const Line *of_force = lines.data(), *of_energy = of_force + lines.size() / 2;
    const V within = all_of(coulomb_reach), width = all_of(outer - inner), scale = 1 / (width * width * width);
    for (int n = 0; n < pair->list->inum; n++) {
      const int i = pair->list->ilist[n], count = pick<HAS_ENERGIES>(lmp, pair, i, points, out, near);
      const double *own = points + 4 * size_t(i);
      const Row *kinds = &rows[type[i] * types];
      const V x = all_of(own[0]), y = all_of(own[1]), z = all_of(own[2]), charge = all_of(own[3]);
      V fx{}, fy{}, fz{}, of_charges{}, of_rest{};
      std::fill_n(near + count, 4, padding);
      for (const int *j = near; j < near + count; j += 4) {
        const Quartet other = columns(points + 4 * size_t(j[0]), points + 4 * size_t(j[1]), points + 4 * size_t(j[2]), points + 4 * size_t(j[3]));
        const auto row = [&](int k) { return kinds + type[std::min(j[k], padding - 1)]; };
        const auto [repulsion, attraction, reach, steepness] = columns(&row(0)->repulsion, &row(1)->repulsion, &row(2)->repulsion, &row(3)->repulsion);
        const V dx = x - other[0], dy = y - other[1], dz = z - other[2];
        const V square = dx * dx + dy * dy + dz * dz;  // As LAMMPS rounds it, since that picks a line.
        const V inverse = 1 / square, sixth = inverse * inverse * inverse, pull = attraction * sixth;
        V wall, push;
        if (FORM == BUCKINGHAM) {
          const V reduced = _mm256_sqrt_pd(square) * steepness;
          wall = repulsion * exponential(-reduced), push = fma(wall, reduced, -6 * pull);
        } else {
          wall = repulsion * sixth * sixth, push = fma(wall, all_of(12), -6 * pull);
        }
        V energy = wall - pull;
        if (FORM == CHARMM) {
          const V before = _mm256_min_pd(reach - square, width), past = width - before;
          const V fade = before * before * fma(past, all_of(2), width) * scale;
          push = fma(push, fade, energy * (12 * square * before * past * scale)), energy *= fade;
        }
        const __m128 single = _mm256_cvtpd_ps(square);
        alignas(16) int at[4];
        _mm_store_si128((__m128i *)at, _mm_srl_epi32(_mm_and_si128(__m128i(single), bits), shift));
        const V rounded = _mm256_cvtps_pd(single), is_near = below(square, reach);
        const V charges = _mm256_and_pd(below(square, within), charge * other[3]);
        const V force = fma(charges, looked_up(of_force, at, rounded), _mm256_and_pd(is_near, push)) * inverse;
        const V gx = force * dx, gy = force * dy, gz = force * dz;
        V share{};
        if (HAS_ENERGIES) {
          const V electric = charges * looked_up(of_energy, at, rounded);
          energy = _mm256_and_pd(is_near, energy - V{row(0)->shift, row(1)->shift, row(2)->shift, row(3)->shift});
          of_charges += electric, of_rest += energy, share = -0.5 * (electric + energy);
        }
        fx += gx, fy += gy, fz += gz;
        const V p = _mm256_unpacklo_pd(gx, gy), q = _mm256_unpackhi_pd(gx, gy), r = _mm256_unpacklo_pd(gz, share), s = _mm256_unpackhi_pd(gz, share);
        const auto take = [&](int k, V amount) { _mm256_storeu_pd(out + 4 * size_t(j[k]), _mm256_loadu_pd(out + 4 * size_t(j[k])) - amount); };
        take(0, _mm256_permute2f128_pd(p, r, 0x20)), take(1, _mm256_permute2f128_pd(q, s, 0x20));
        take(2, _mm256_permute2f128_pd(p, r, 0x31)), take(3, _mm256_permute2f128_pd(q, s, 0x31));
      }
      const V total = {sum(fx), sum(fy), sum(fz), sum(of_charges + of_rest) / 2};
      _mm256_storeu_pd(out + 4 * size_t(i), _mm256_loadu_pd(out + 4 * size_t(i)) + total);
      coulomb += sum(of_charges), rest += sum(of_rest);
    }
  }
};
