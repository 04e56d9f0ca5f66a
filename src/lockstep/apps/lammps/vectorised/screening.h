// Tells when MEAM's kernel may screen a pair otherwise than LAMMPS does.
//
// LAMMPS screens a pair by the listed neighbours of one of its atoms, and the kernel by each one's.
// Under a thin skin or a late rebuild, an atom that screens it may be in only one of the two lists.

#pragma once

#include <cmath>

#include "kernels.h"
#include "neighbor.h"

class Screening {
 public:
  void note_listing(const Atom *atom) {
    listed.resize(3 * size_t(atom->nlocal + atom->nghost));
    if (!listed.empty()) std::copy_n(atom->x[0], listed.size(), listed.begin());
  }

  // No atom beyond the `reach` screens a pair that is as long as the style's cutoff.
  bool is_one_sided(LAMMPS *lmp, const Pair *pair, double reach) const {
    const NeighList *list = pair->listfull;
    const size_t all = lmp->atom->nlocal + lmp->atom->nghost;
    if (listed.size() != 3 * all) return true;
    if (!list->inum) return false;
    const int type = lmp->atom->type[list->ilist[0]];
    const double *x = lmp->atom->x[0], *was = listed.data(), cutoff_square = pair->cutsq[type][type];
    const double radius = std::sqrt(cutoff_square) + lmp->neighbor->skin, slack = radius - reach;

    // Of two atoms that have come within reach unlisted, one has covered half of the slack.
    const double limit = slack > 0 ? slack * slack / 4 : -1;
    bool any = false;
    for (size_t at = 0; at < 3 * all; at += 3) any |= square(x + at, was + at) > limit;
    if (!any) return false;
    std::vector<char> is_fast(all);
    for (size_t i = 0; i < all; i++) is_fast[i] = square(x + 3 * i, was + 3 * i) > limit;

    const double stretch = reach * reach / cutoff_square;
    std::vector<size_t> near;
    for (int n = 0; n < list->inum; n++) {
      const int centre = list->ilist[n], *const others = list->firstneigh[centre], *const end = others + list->numneigh[centre];
      if (std::none_of(others, end, [&](int each) { return is_fast[each & NEIGHMASK]; })) continue;
      const double *const c = x + 3 * size_t(centre);
      near.clear();
      for (const int *each = others; each < end; each++)
        if (const size_t i = *each & NEIGHMASK; square(c, x + 3 * i) < reach * reach) near.push_back(i);
      for (const size_t i : near)
        for (size_t at = 0; is_fast[i] && at < near.size(); at++) {
          const size_t k = near[at];
          if (square(was + 3 * i, was + 3 * k) < radius * radius) continue;
          const double apart = square(x + 3 * i, x + 3 * k), one = square(c, x + 3 * i), other = square(c, x + 3 * k);
          if (one < cutoff_square && std::max(apart, other) < stretch * one) return true;
          if (other < cutoff_square && std::max(apart, one) < stretch * other) return true;
        }
    }
    return false;
  }

 private:
  std::vector<double> listed;  // The positions when LAMMPS made its lists.

  static double square(const double *a, const double *b) {
    return (a[0] - b[0]) * (a[0] - b[0]) + (a[1] - b[1]) * (a[1] - b[1]) + (a[2] - b[2]) * (a[2] - b[2]);
  }
};
