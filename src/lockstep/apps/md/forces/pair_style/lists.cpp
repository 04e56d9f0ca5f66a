// Lends LAMMPS's neighbour lists the pairs that `md` has found, which takes half the time that
// LAMMPS needs to find them. shim.cpp includes this.

#include <algorithm>
#include <utility>
#include <vector>

#include "atom.h"
#include "neigh_list.h"
#include "neighbor.h"
#include "pair.h"

namespace {

using namespace LAMMPS_NS;

// Which of an owned atom's neighbours a list holds.
enum class Share {
  ALL,
  HALF,             // Each pair of the whole system once.
  HALF_AND_BORDER,  // Also the pairs with ghosts that `HALF` leaves to the ghosts' owners.
  BORDER,           // Only those.
};

bool exchanges(const Pair *pair) { return pair->comm_forward || pair->comm_reverse; }

Pair *user_of(const NeighList *list) {
  return list->requestor_type == NeighList::PAIR ? static_cast<Pair *>(list->requestor) : nullptr;
}

// Whether a list that LAMMPS has built holds some pair from both ends.
bool is_full(const NeighList *list) {
  for (int index = 0; index < list->inum; index++) {
    const int i = list->ilist[index];
    if (!list->numneigh[i]) continue;
    const int j = list->firstneigh[i][0] & NEIGHMASK;
    if (std::find(list->ilist, list->ilist + list->inum, j) == list->ilist + list->inum) continue;
    if (std::count(list->firstneigh[j], list->firstneigh[j] + list->numneigh[j], i)) return true;
  }
  return false;
}

// Exactly one end of a pair says yes, in whichever domains the two lie. See also pair_lists.py.
bool takes(int64_t mine, int64_t theirs) { return (mine < theirs) == bool((mine ^ theirs) & 1); }

bool takes(const Atom *atom, int i, int ghost) {
  const tagint mine = atom->tag[i], theirs = atom->tag[ghost];
  if (mine != theirs) return takes(mine, theirs);
  const double *here = atom->x[i], *there = atom->x[ghost];
  return std::lexicographical_compare(here, here + 3, there, there + 3);
}

// While this lives, a list may point into its arrays.
class Loan {
 public:
  Loan(NeighList *list, Share share) : list(list), share(share) {
    kept = {list->inum, list->gnum, list->ilist, list->numneigh, list->firstneigh};
  }

  void fill(const Atom *atom, const int *firsts, const int *others) {
    const int listed = atom->nlocal + (list->ghost ? atom->nghost : 0);
    atoms.clear(), counts.assign(listed, 0), starts.resize(listed);
    if (pairs.size() <= size_t(firsts[listed])) pairs.resize(firsts[listed] + 1);
    int *end = pairs.data(), ghosts = 0;
    for (int i = 0; i < listed; i++) {
      starts[i] = end;
      if (list->iskip && list->iskip[atom->type[i]]) continue;
      const int *skipped = list->ijskip ? list->ijskip[atom->type[i]] : nullptr;
      const int *j = others + firsts[i], *last = others + firsts[i + 1];
      if (share == Share::ALL && !skipped) end = std::copy(std::exchange(j, last), last, end);
      for (; j < last; j++) {
        *end = *j;
        end += holds(share, atom, i, *j) & !(skipped && skipped[atom->type[*j]]);
      }
      counts[i] = end - starts[i];
      if (share != Share::BORDER || counts[i]) atoms.push_back(i);
      ghosts += i >= atom->nlocal;
    }
    const int owned = atoms.size() - ghosts;
    Arrays{owned, ghosts, atoms.data(), counts.data(), starts.data()}.give_to(*list);
  }

  Loan(const Loan &) = delete;
  ~Loan() { kept.give_to(*list); }

 private:
  struct Arrays {
    int inum, gnum, *ilist, *numneigh, **firstneigh;

    void give_to(NeighList &list) const {
      list.gnum = gnum;
      list.inum = inum, list.ilist = ilist, list.numneigh = numneigh, list.firstneigh = firstneigh;
    }
  };

  NeighList *list;
  Arrays kept;
  Share share;
  std::vector<int> atoms, counts, pairs;
  std::vector<int *> starts;

  static bool holds(Share share, const Atom *atom, int i, int j) {
    if (share == Share::ALL) return true;
    if (j < atom->nlocal) return share != Share::BORDER && i < j;
    return share == Share::HALF_AND_BORDER || takes(atom, i, j) == (share == Share::HALF);
  }
};

}  // namespace
