// Gives some of LAMMPS's pair styles a `StandIn`. libraries.py compiles this, and stand_ins.py calls it.
//
// LAMMPS installs no header of a concrete style, so a style is subclassed while it runs: the stock
// creator makes the object, which then gets a copy of its virtual table with a few slots replaced.
// Its parsing, cutoffs, lists and restart data stay LAMMPS's.

#include <map>

#include "fourier.h"
#include "info.h"
#include "memory.h"
#include "stand_in.h"

namespace {

constexpr int SLOTS = 128;
constexpr size_t NAMES_MAX = 32;

std::vector<StandIn *> stand_ins;
std::string files;  // What Python has said of those that the present command names.
std::string answer;

// ---- A style that LAMMPS lacks. Its words are judged in Python.

StandIn &stand_in_of(const Pair *pair);

class Learned : public Pair {
 public:
  explicit Learned(LAMMPS *lammps) : Pair(lammps) {
    single_enable = restartinfo = 0, one_coeff = manybody_flag = 1;
    centroidstressflag = CENTROID_NOTAVAIL;
  }
  ~Learned() override {
    if (allocated) memory->destroy(setflag), memory->destroy(cutsq);
  }
  void compute(int, int) override {}
  void settings(int, char **) override {}

  void coeff(int count, char **words) override {
    const int types = atom->ntypes;
    if (!std::exchange(allocated, 1))
      memory->create(setflag, types + 1, types + 1, "pair:setflag"), memory->create(cutsq, types + 1, types + 1, "pair:cutsq");
    const auto has = [&](int type) { return count < 3 + types || strcmp(words[count - types + type - 1], "NULL"); };
    for (int a = 1; a <= types; a++)
      for (int b = a; b <= types; b++) setflag[a][b] = has(a) && has(b);
  }

  void init_style() override { neighbor->add_request(this, NeighConst::REQ_FULL); }

  double init_one(int a, int b) override {
    const StandIn &own = stand_in_of(this);
    if (!setflag[a][b] || own.status != StandIn::BOUND) error->all(HERE, "All pair coeffs are not set");
    return own.cutoffs[(a - 1) * atom->ntypes + b - 1];
  }
};

// ---- The virtual table. A style's stand-in lies just before its copy.

struct Table {
  StandIn stand_in;
  void **stock;
  void *before[SLOTS], *slots[SLOTS];  // A virtual base, as `eam/fs` has, keeps offsets before the slots.
};

template <class Method>
size_t slot_of(Method method) {  // The Itanium ABI gives a virtual method's offset, plus one.
  uintptr_t offset;
  memcpy(&offset, &method, sizeof offset);
  return (offset - 1) / sizeof(void *);
}

template <class Object>
void **&virtuals_of(const Object *object) {
  return *reinterpret_cast<void ***>(const_cast<Object *>(object));
}

Table *table_of(const Pair *pair) {
  return reinterpret_cast<Table *>(reinterpret_cast<char *>(virtuals_of(pair)) - offsetof(Table, slots));
}
StandIn &stand_in_of(const Pair *pair) { return table_of(pair)->stand_in; }

template <class Result, class... Given, class... Passed>
Result stock(Pair *pair, Result (Pair::*method)(Given...), Passed &&...given) {
  return reinterpret_cast<Result (*)(Pair *, Given...)>(table_of(pair)->stock[slot_of(method)])(pair, given...);
}

// ---- The stress of single atoms, which a stand-in may owe.

void **stock_stress, *stress_slots[2 + SLOTS];

void settle_stresses() {
  for (StandIn *each : stand_ins) each->settle_stress();
}

// The styles that are known to leave the atoms' types, the lists and the pair style's sums alone, and
// to read no stress between a move and the next forces. A name stands for all that begin with it.
const std::vector<std::string> HARMLESS_FIXES = {
    "nv", "np", "langevin", "temp/", "press/berendsen", "heat", "ehex", "indent", "setforce", "addforce", "aveforce",
    "lineforce", "planeforce", "move", "spring", "drag", "viscous", "gravity", "efield", "wall/", "momentum", "recenter",
    "enforce2d", "deform", "box/relax", "dt/reset", "halt", "ave/", "print", "vector", "store/", "STORE/", "MINIMIZE",
    "shake", "rattle"};
const std::vector<std::string> HARMLESS_COMPUTES = {
    "temp", "pe", "ke", "pressure", "stress/atom", "heat/flux", "reduce", "property/", "chunk/", "com", "gyration", "msd",
    "vacf", "vcm/", "displace/", "centro/", "cna/", "cnp/", "coord/", "cluster/", "ptm/", "voronoi/", "orientorder/", "rdf"};

bool is_among(const std::vector<std::string> &starts, const std::string &style) {
  return std::any_of(starts.begin(), starts.end(), [&](const std::string &each) { return style.rfind(each, 0) == 0; });
}

// Makes each `compute stress/atom` settle first. Returns whether the stress can wait for that.
bool watch_stress(LAMMPS *lmp, const Pair *pair) {
  using namespace FixConst;
  const std::string whole = lmp->force->pair_style;
  bool can_wait = lmp->force->pair == pair || whole == "hybrid" || whole == "hybrid/overlay";
  can_wait &= !strcmp(lmp->update->integrate_style, "verlet");
  // These add to the pair style's own sums.
  can_wait &= !is_among({"charmm", "hybrid"}, lmp->force->dihedral_style) && !is_among({"quartic", "hybrid"}, lmp->force->bond_style);
  constexpr int EARLY = PRE_EXCHANGE | PRE_NEIGHBOR | POST_NEIGHBOR | PRE_FORCE | MIN_PRE_EXCHANGE | MIN_PRE_NEIGHBOR |
                        MIN_POST_NEIGHBOR | MIN_PRE_FORCE;
  for (int at = 0; at < lmp->modify->nfix; at++) {
    const std::string style = lmp->modify->fix[at]->style;
    can_wait &= !(lmp->modify->fmask[at] & EARLY) || style == "npt" || style == "nph" || style == "deform";
    can_wait &= is_among(HARMLESS_FIXES, style);
  }
  for (Compute *each : lmp->modify->get_compute_list()) {
    can_wait &= is_among(HARMLESS_COMPUTES, each->style);
    void **&virtuals = virtuals_of(each);
    if (!each->pressatomflag || virtuals == stress_slots + 2) continue;
    if (strcmp(each->style, "stress/atom") || (stock_stress && virtuals != stock_stress)) {
      can_wait = false;
      continue;
    }
    memcpy(stress_slots, (stock_stress = virtuals) - 2, sizeof stress_slots);
    virtuals = stress_slots + 2;
    virtuals[slot_of(&Compute::compute_peratom)] = (void *)+[](Compute *compute) {
      settle_stresses();
      reinterpret_cast<void (*)(Compute *)>(stock_stress[slot_of(&Compute::compute_peratom)])(compute);
    };
  }
  return can_wait;
}

// ---- The methods that are replaced.

std::string line_of(int count, char **words) {
  std::string line = files;
  for (int at = 0; at < count; at++) line += '\x1f' + std::string(words[at]);
  return line;
}

const std::vector<std::string> ONLY_READ = {"cut_coul", "implicit", "lj14_"};  // By solvers and dihedrals.

void *noting_intrusion(Pair *pair, const char *name, void *found) {
  if (found) stand_in_of(pair).intrusion = std::string("a command that uses its ") + name;
  return found;
}

void subclass(Pair *pair, LAMMPS *lmp, const std::string &name, bool is_stock) {
  void **const original = virtuals_of(pair);
  Table *table = new Table();
  StandIn &made = table->stand_in;
  made.lmp = lmp, made.pair = static_cast<Open *>(pair), made.name = name.substr(0, name.find("/opt"));
  made.charges.form = Charges::form_of(made.name), made.unbind();
  if (is_stock) made.stock_compute = reinterpret_cast<decltype(made.stock_compute)>(original[slot_of(&Pair::compute)]);
  memcpy(table->before, original - SLOTS, sizeof table->before);
  memcpy(table->slots, table->stock = original, sizeof table->slots);
  virtuals_of(pair) = table->slots;
  stand_ins.push_back(&made);

  table->slots[1] = (void *)+[](Pair *p) {  // The destructor that also frees.
    Table *own = table_of(p);
    void **original = virtuals_of(p) = own->stock;
    stand_ins.erase(std::find(stand_ins.begin(), stand_ins.end(), &own->stand_in));
    delete own;
    reinterpret_cast<void (*)(Pair *)>(original[1])(p);
  };
  const auto replace = [&](auto method, auto function) { table->slots[slot_of(method)] = (void *)+function; };
  replace(&Pair::compute, [](Pair *p, int eflag, int vflag) { stand_in_of(p).compute(eflag, vflag); });
  replace(&Pair::settings, [](Pair *p, int count, char **words) {
    stand_in_of(p).settings = line_of(count, words);
    stand_in_of(p).unbind();
    stock(p, &Pair::settings, count, words);
  });
  replace(&Pair::coeff, [](Pair *p, int count, char **words) {
    const std::string line = line_of(count, words);
    std::vector<std::string> &lines = stand_in_of(p).coefficients;
    lines.erase(p->one_coeff ? lines.begin() : std::remove(lines.begin(), lines.end(), line), lines.end());
    lines.push_back(line);
    stand_in_of(p).unbind();
    stock(p, &Pair::coeff, count, words);
  });
  replace(&Pair::init_style, [](Pair *p) {
    stock(p, &Pair::init_style);
    stand_in_of(p).begin_run();
    stand_in_of(p).may_defer = watch_stress(stand_in_of(p).lmp, p);
  });

  replace(&Pair::extract, [](Pair *p, const char *name, int &dimensions) {  // As `fix adapt` does.
    void *found = stock(p, &Pair::extract, name, dimensions);
    return is_among(ONLY_READ, name) ? found : noting_intrusion(p, name, found);
  });
  replace(&Pair::extract_peratom, [](Pair *p, const char *name, int &columns) {
    void *found = stock(p, &Pair::extract_peratom, name, columns);
    return noting_intrusion(p, name, p), found;  // It has no array before its first call.
  });
  replace(&Pair::single, [](Pair *p, int i, int j, int a, int b, double square, double coulomb, double lj, double &push) {
    if (StandIn &own = stand_in_of(p); own.is_stock_stale && own.kernels.is_embedding)
      own.lmp->error->one(HERE, "A command reads EAM's densities: set vectorised = false");
    return stock(p, &Pair::single, i, j, a, b, square, coulomb, lj, push);
  });

  replace(&Pair::pack_reverse_comm, [](Pair *p, int count, int first, double *buffer) {
    const Exchange &own = stand_in_of(p).kernels.exchange;
    return own.data ? own.pack(count, nullptr, first, buffer) : stock(p, &Pair::pack_reverse_comm, count, first, buffer);
  });
  replace(&Pair::unpack_reverse_comm, [](Pair *p, int count, int *rows, double *buffer) {
    const Exchange &own = stand_in_of(p).kernels.exchange;
    own.data ? own.add(count, rows, buffer) : stock(p, &Pair::unpack_reverse_comm, count, rows, buffer);
  });
  replace(&Pair::pack_forward_comm, [](Pair *p, int count, int *rows, double *buffer, int wraps, int *laps) {
    const Exchange &own = stand_in_of(p).kernels.exchange;
    return own.data ? own.pack(count, rows, 0, buffer) : stock(p, &Pair::pack_forward_comm, count, rows, buffer, wraps, laps);
  });
  replace(&Pair::unpack_forward_comm, [](Pair *p, int count, int first, double *buffer) {
    const Exchange &own = stand_in_of(p).kernels.exchange;
    own.data ? own.replace(count, first, buffer) : stock(p, &Pair::unpack_forward_comm, count, first, buffer);
  });
}

// ---- The creators. LAMMPS tells one nothing but its instance, so each name needs a function of its own.

std::vector<std::pair<std::string, Force::PairCreator>> taken;

template <size_t N>
Pair *create(LAMMPS *lmp) {
  const auto &[name, creator] = taken[N];
  Pair *pair = creator ? creator(lmp) : new Learned(lmp);
  subclass(pair, lmp, name, creator);
  return pair;
}

template <size_t... N>
Force::PairCreator creator_at(size_t at, std::index_sequence<N...>) {
  return std::array<Force::PairCreator, NAMES_MAX>{create<N>...}[at];
}

StandIn *chosen;

}  // namespace

// ---- For Python. An image holds this code, so a later release must go on calling it like this.

// If LAMMPS lacks the style, it is added only if it `is_learned`.
EXPORTED void lockstep_take_over(LAMMPS *lmp, const char *name, Word is_learned) {
  auto &creators = *lmp->force->pair_map;
  const Force::PairCreator present = creators.count(name) ? creators[name] : nullptr;
  size_t at = 0;
  while (at < taken.size() && taken[at].first != name) at++;
  if (at == NAMES_MAX || !(present || is_learned)) return;
  if (at == taken.size()) taken.emplace_back(name, nullptr);
  creators[name] = creator_at(at, std::make_index_sequence<NAMES_MAX>());
  if (present != creators[name]) taken[at].second = present;
}

// What may take the place of `fft_3d`, if anything.
EXPORTED void *lockstep_fourier(LAMMPS *lmp) {
  const bool is_known = lmp->num_ver == 20250722 && !Info::has_fft_single_support();
  return is_known && Info::get_fft_info().find("KISS") != std::string::npos ? (void *)fourier::transform : nullptr;
}

EXPORTED void lockstep_note_files(const char *text) { files = text; }

// Chooses a style that has coefficients and no kernels yet, and describes it.
EXPORTED const char *lockstep_choose(Word only_learned) {
  for (StandIn *each : stand_ins) {
    if (each->status != StandIn::UNBOUND || each->coefficients.empty() || (only_learned && each->stock_compute)) continue;
    const LAMMPS *lmp = (chosen = each)->lmp;
    answer = each->name + ' ' + std::to_string(lmp->atom->ntypes) + ' ' + lmp->update->unit_style;
    answer += (each->stock_compute ? " stock\x1e" : " own\x1e") + each->settings;
    for (const std::string &line : each->coefficients) answer += '\x1e' + line;
    return answer.c_str();
  }
  return nullptr;
}

EXPORTED Word lockstep_room(Word bytes) {
  return (Word(chosen->kernels.tables.emplace_back(bytes + 128).data()) + 63) & ~Word(63);
}

EXPORTED void lockstep_add_term(Entry *entry, const Word *bound, Word count) {
  chosen->kernels.terms.push_back({entry, Words(bound, bound + count)});
}

// The numbers are the check's tolerance, the end of any table of densities, and the cutoffs.
EXPORTED void lockstep_bind(const double *numbers, Word count) {
  chosen->tolerance = numbers[0], chosen->kernels.density_max = numbers[1];
  chosen->cutoffs.assign(numbers + 2, numbers + count);
  chosen->kernels.cutoff = *std::max_element(numbers + 2, numbers + count);
  chosen->kernels.is_embedding = chosen->is("eam"), chosen->status = StandIn::BOUND;
}

EXPORTED void lockstep_decline(const char *why) { chosen->status = StandIn::DECLINED, chosen->say(why); }

// Why, if it has failed.
EXPORTED const char *lockstep_end_run() try {
  for (StandIn *each : stand_ins) each->end_run();
  return nullptr;
} catch (const std::exception &error) {
  return (answer = error.what()).c_str();
}

EXPORTED const char *lockstep_failed_check() { return *failure ? failure : nullptr; }

// The plugin in an image of 0.10.0 lacks these two.

EXPORTED void lockstep_check_at(Word timestep) {
  for (StandIn *each : stand_ins) each->due_at = timestep;
}

EXPORTED void lockstep_distrust(const char *why) { snprintf(failure, sizeof failure, "%s", why); }
