"""Makes drivers of parts that keep their state in all sorts of places.

A part has lines for the top of the file, lines that make its objects, lines for each later step,
and an expression that shows its state. `@` becomes its number. Its objects are made by the set-up
or by a step, as chance has it.
"""

import random
import textwrap
from typing import NamedTuple


class Part(NamedTuple):
    make: str
    each: str
    shown: str
    top: str = ""
    helper: str = ""  # The module `kit.part@`.
    is_of_set_up: bool = False


TOP = """
import array, collections, contextlib, ctypes, dataclasses, enum, functools, itertools
import logging, random, shutil, threading, time, types, weakref
from ase import units
from ase.build import bulk
from ase.calculators.emt import EMT
from ase.calculators.lj import LennardJones
from ase.calculators.mixing import SumCalculator
from ase.io import Trajectory, read
from ase.md import Langevin, VelocityVerlet

FAR = FOLDER + ("/plain-far" if os.environ.get("IS_PLAIN") else "/far")

def small(seed):
    atoms = bulk("Cu", cubic=True)
    atoms.rattle(0.1, seed=seed)
    return atoms
"""
_HANDLED = """
class Handled@(LennardJones):
    def __init__(self, *knobs):
        super().__init__(sigma=2, epsilon=0.01 * @, rc=3)
        self.knobs, self.hills, self.handle = knobs, [], ctypes.pointer(ctypes.c_int())

    def calculate(self, *given):
        super().calculate(*given)
        self.results["energy"] += sum(self.hills) + sum(each() for each in self.knobs)
"""

VARIABLES = {
    "observer": Part(
        "def see@():\n    nonlocal sum@\n    sum@ += atoms.positions.sum() + step\n"
        "sum@ = 0\nmd.attach(see@)",
        "sum@ /= 2",
        "sum@",
    ),
    "shared cell": Part(
        "add@, get@ = pair@()",
        "add@(step)",
        "get@()",
        "def pair@():\n    n = 0\n    def add(more):\n        nonlocal n\n        n += more + 1\n"
        "    return add, lambda: n",
    ),
    "lambdas": Part(
        "fs@ = [lambda k=k: k * step for k in range(3)] + [lambda: -step]",
        "fs@.append(fs@.pop(0))",
        "[f() for f in fs@]",
    ),
    "mutable default": Part(
        "", "count@.calls += 1", "count@(), count@.calls",
        "def count@(seen=[], *, more={}):\n    seen.append(1)\n    more[len(seen)] = 1\n"
        "    return len(seen), len(more)\ncount@.calls = 0",
    ),
    "decorated": Part(
        "", "", "tick@()",
        "def counted@(f):\n    calls = [0]\n    AT_functools.wraps(f)\n"
        "    def g():\n        calls[0] += 1\n        return f(), calls[0]\n    return g\n"
        "AT_counted@\ndef tick@(): return 1",
    ),
    "class variable": Part(
        "one@ = Kind@()", "Kind@.made += 1\none@.all.append(step)", "one@.made, Kind@.all",
        "class Base@:\n    all = []\nclass Kind@(Base@):\n    made = 0",
    ),
    "local class": Part(
        "class Own@:\n    n = 0\n    def next(self):\n        Own@.n += 1\n        return Own@.n\n"
        "own@ = Own@()",
        "", "own@.next(), isinstance(own@, Own@)",
    ),
    "patched method": Part(
        "Plain@.f = lambda self, n=@: n + step", "", "Plain@().f()",
        "class Plain@:\n    def f(self): return None",
    ),
    "enum and tuple": Part(
        "at@ = Point@(Stage@.A, [])",
        "at@.seen.append(Stage@.B)",
        "at@.stage is Stage@.A, at@.seen.count(Stage@.B)",
        "class Stage@(enum.Enum):\n    A = 1\n    B = 2\n"
        "Point@ = collections.namedtuple('Point@', 'stage seen')",
    ),
    "containers": Part(
        "all@ = [collections.deque(maxlen=3), collections.defaultdict(list), collections.Counter(),"
        " collections.OrderedDict(), types.SimpleNamespace(n=0), bytearray(), array.array('d')]\n"
        "all@.append(all@)\nsame@ = {id: all@[0], 1: all@[1]}",
        "same@[id].append(step); same@[1][step % 2].append(step); all@[2][step % 2] += 1\n"
        "all@[3][-step] = 1; all@[4].n += 1; all@[5].append(step); all@[6].append(step)",
        "all@[:-1], all@[-1] is all@",
    ),
    "delegating": Part(
        "box@ = Box@([])", "box@.append(step)", "box@.inner",
        "class Box@:\n    def __init__(self, inner):\n"
        "        self.inner, self.lock = inner, threading.Lock()\n"
        "    def __getattr__(self, name): return getattr(self.inner, name)",
    ),
    "weak": Part(
        "held@ = Held@(); weak@ = weakref.proxy(held@), weakref.ref(held@)",
        "weak@[0].n = weak@[1]().n + 1", "held@.n", "class Held@:\n    n = 0",
    ),
    "views": Part(
        "base@ = np.zeros((3, 4, 2)).transpose(1, 0, 2) + 0\n"
        "views@ = base@[::-1, 1], np.lib.stride_tricks.sliding_window_view(base@, 2, 0)\n"
        "rec@ = np.zeros(3, [('a', 'f8'), ('b', 'i4')]).view(np.recarray); field@ = rec@.b\n"
        "masked@ = np.ma.masked_array(base@, base@ > 9); things@ = np.array([1, 'a'], object)\n"
        "thing@ = things@[1:]",
        "views@[0][step % 4] += step + 1; field@ += 1; masked@[0, 0] += 1; thing@[0] += 'b'",
        "base@.tolist(), base@.strides, views@[1].sum(), rec@.tolist(), things@.tolist()",
    ),
    "buffers": Part(
        "c@, raw@, np@ = (ctypes.c_double * 3)(), bytearray(16), np.zeros((2, 2))\n"
        "over@ = np.ctypeslib.as_array(c@), np.frombuffer(raw@), memoryview(raw@)[8:9],"
        " (ctypes.c_double * 2).from_buffer(np@, 16)",
        "over@[0][1] += 1; over@[1][0] += 2; over@[2][0] += 1; over@[3][1] += 3",
        "c@[:], raw@, np@.tolist()",
    ),
    "module": Part(
        "import kit.part@", "kit.part@.kick()", "kit.part@.kicks, kit.part@.last",
        helper="import numpy as np\nrng, kicks = np.random.default_rng(@), 0\ndef kick():\n"
        "    global kicks, last\n    kicks, last = kicks + 1, rng.random()",
    ),
    "module of a function": Part(
        "", "", "draw@()", "def draw@():\n    from kit.part@ import draw\n    return draw()",
        helper="import random\nrng = random.Random(@)\ndef draw(): return rng.random()",
    ),
    "clock": Part(
        "began@ = then@()", "", "began@ == BEGAN@ == seen@.setdefault(0, BEGAN@)",
        "BEGAN@, seen@, then@ = time.time(), {}, lambda: BEGAN@",
    ),
    "named by text": Part("", "globals()[f'n{@}'].append(step)", "globals()[f'n{@}']", "n@ = []"),
    "generators": Part(
        "rngs@ = np.random.default_rng(@).normal, np.random.RandomState(@).normal,"
        " functools.partial(random.Random(@).gauss, 0, 1), np.random.normal, random.random",
        "", "[f() for f in rngs@]",
    ),
    "cached generator": Part(
        "", "", "rng@(1).random(), few@('a', n=step % 3).random()",
        "AT_functools.cache\ndef rng@(seed): return random.Random(seed)\n"
        "AT_functools.lru_cache(2)\ndef few@(name, n): return random.Random(n)\n"
        "few@('a', n=7)",
    ),
    "numba": Part(
        "seed@(@)", "", "normal@()",
        "import numba\nseed@ = numba.njit(lambda n: np.random.seed(n))\n"
        "normal@ = numba.njit(lambda: np.random.normal())",
    ),
    "environment": Part(
        "os.environ['STAGE@'] = ''; np.seterr(under='warn')",
        "os.environ['STAGE@'] += 'x'", "os.environ['STAGE@'], np.geterr()['under']",
    ),
    "calculator with a state": Part(
        "late@ = small(@); late@.calc = Late@()", "late@.rattle(seed=step)",
        "late@.get_potential_energy()",
        "class Late@(EMT):\n    calls = 0\n"
        "    def __setstate__(self, state): vars(self).update(state)\n"
        "    def calculate(self, *given):\n        super().calculate(*given)\n"
        "        self.calls += 1\n        self.results['energy'] += self.calls",
    ),
    "calculator with a handle": Part(
        "spring@, rng@, seen@ = Spring@(), np.random.default_rng(@), collections.deque()\n"
        "biased@ = small(@); inner@ = Handled@(lambda: spring@.k, rng@.random, seen@.__len__)\n"
        "biased@.calc = SumCalculator([inner@, EMT()])",
        "biased@.rattle(seed=step); energy@ = biased@.get_potential_energy(); biased@.wrap()\n"
        "spring@.k += 1; inner@.hills.append(step); seen@.append(1)",
        "energy@",
        _HANDLED + "AT_dataclasses.dataclass(slots=True)\nclass Spring@:\n    k: float = 0",
        is_of_set_up=True,
    ),
    "calculators of LAMMPS": Part(
        "from ase.calculators.lammpslib import LAMMPSlib\nwindows@ = [small(n) for n in range(3)]\n"
        "for n@ in random.Random(os.getpid()).sample(range(3), 3):\n"
        "    lines@ = ['pair_style lj/cut 4', f'pair_coeff * * 0.{n@ + 1} 2.3']\n"
        "    windows@[n@].calc = LAMMPSlib(lmpcmds=lines@)\n"
        "windows@[0].get_forces()",
        "for w@ in windows@[: step + 1]: w@.rattle(seed=step)",
        "[each.get_potential_energy() for each in windows@[: step + 1]]",
        "from lockstep.apps.lammps import library\nlibrary.load()",
        is_of_set_up=True,
    ),
    "model that is trained": Part(
        "weights@ = [Weights@()]; learner@ = small(@); learner@.calc = Learner@()\n"
        "learner@.calc.model = {'layer': weights@[0]}",
        "learner@.rattle(seed=step); energy@ = learner@.get_potential_energy(); weights@[0].n += 1",
        "energy@",
        "sys.modules['keras'] = types.ModuleType('keras')\n"
        "Weights@ = sys.modules['keras'].Weights = type('Weights', (), dict(\n"
        "    n=0, __module__='keras', __hash__=lambda self: 0))\n"
        "class Learner@(EMT):\n    def calculate(self, *given):\n"
        "        super().calculate(*given); self.results['energy'] += self.model['layer'].n",
        is_of_set_up=True,
    ),
    "made anew": Part(
        "knob@ = Knob@([0], np.zeros(1))\nreader@ = driver.made_anew((knob@.n[0] + knob@.a[0] "
        "for knob@ in itertools.repeat(knob@)))",
        "knob@.n[0] += 1; knob@.a += 2", "next(reader@)",
        "AT_dataclasses.dataclass(slots=True)\nclass Knob@:\n    n: list\n    a: object",
        is_of_set_up=True,
    ),
    "stream": Part(
        "file@ = stack.enter_context(open(f'{here}/notes@', 'w', newline='\\r\\n'))",
        "print(step, file=file@)", "os.path.basename(file@.name)",
    ),
    "bound method": Part("copy@, step@ = atoms.copy, md.step", "step@()", "copy@().positions[0]"),
    "iterator": Part("left@ = iter([1, 2, 3, 4]), enumerate('abcd')", "", "[*map(next, left@)]"),
    "pool": Part(
        "file@ = open('table@', 'w'); rows@ = driver.made_anew(csv.writer(file@))\n"
        "pool@ = stack.enter_context(multiprocessing.get_context('fork').Pool(1))",
        "rows@.writerow(pool@.map(abs, [step])); file@.flush()", "", "import csv, multiprocessing",
        is_of_set_up=True,
    ),
    "views of a dict": Part("all@ = {}; some@ = all@.values()", "all@[step] = 1", "len(some@)"),
    "column": Part(
        "import pandas\ntable@ = pandas.DataFrame({'a': np.zeros(4)}); before@ = table@['a']",
        "if step > 1: table@.loc[step, 'a'] = 5.0", "before@.sum()",
    ),
    "trajectory": Part(
        "md.attach(stack.enter_context(Trajectory('all@.traj', 'w', atoms)))", "", "",
    ),
    "log": Part(
        "log@ = logging.getLogger('log@'); log@.setLevel(logging.INFO)\n"
        "log@.addHandler(logging.FileHandler('log@', mode='w', delay=@ % 2))",
        "logging.getLogger('log@').info('%d', step)", "",
    ),
    "printed": Part(
        "sys.stdout = open('printed@', 'w')", "print(step, flush=True)", "",
    ),
    "absolute path": Part(
        "paths@ = {'a': os.path.abspath('a@.xyz'), 'b': Path.cwd() / 'b@.xyz'}",
        "for p@ in paths@.values(): atoms.write(p@, append=True)",
        "[len(read(each, ':')) for each in paths@.values()]",
    ),
    "figure": Part(
        "import matplotlib.pyplot as plt\nplt.figure(@ + 5)",
        "plt.figure(@ + 5); plt.plot([0, step])", "len(plt.gca().lines)",
    ),
}  # fmt: skip
FILES = {
    "folders and links": Part(
        "os.mkdir('stages@'); os.mkdir('empty@'); os.symlink('nothing', 'stages@/latest')",
        "os.mkdir(f'stages@/{step}'); os.remove('stages@/latest')\n"
        "Path(f'stages@/{step}.txt').write_text('x'); os.symlink(f'{step}.txt', 'stages@/latest')",
        "sorted(os.listdir('stages@')), os.listdir('empty@'), os.readlink('stages@/latest')",
    ),
    "rewritten": Part(
        "np.save('sums@.npy', np.zeros(3000)); Path('to do@').touch()",
        "np.save('sums@.npy', np.load('sums@.npy') + 1); Path('to do@').unlink(missing_ok=True)",
        "np.load('sums@.npy').sum()",
    ),
    "stamped": Part(
        "stamp@ = f'run{time.time()}'; os.mkdir(stamp@); log@ = open(f'{stamp@}/log', 'w')",
        "print(step, file=log@, flush=True)\nif step == 3: log@.close()\n"
        "lines@ = Path(stamp@, 'log').read_text().split(); step == 3 and shutil.rmtree(stamp@)",
        "lines@, len([*Path().glob('run*')])",
    ),
    "database": Part(
        "import ase.db\ndb@ = ase.db.connect('all@.db')", "db@.write(atoms)\nrows@ = len(db@)\n"
        "step == 3 and os.remove('all@.db')", "rows@",
    ),
    "input": Part(
        "first@ = Path('given.in').read_text()", "Path('given.in').open('a').write(str(step))",
        "first@, Path('given.in').read_text()", is_of_set_up=True,
    ),
    "removed if there": Part(
        "far@ = Path(FAR, 'md@.xyz')\nif far@.exists(): far@.unlink()",
        "step and atoms.write(far@, append=True)", "", is_of_set_up=True,
    ),
    "fresh folder": Part(
        "far@ = Path(FAR, 'run@'); shutil.rmtree(far@, ignore_errors=True); far@.mkdir()\n"
        "atoms.write(far@ / 'md.traj')",
        "Trajectory(far@ / 'md.traj', 'a').write(atoms); os.system(f'echo 1 > {far@}/{step}')",
        "", is_of_set_up=True,
    ),
    "removed by a shell": Part(
        "far@ = f'{FAR}/shell@'; os.system(f'rm -rf {far@}; mkdir {far@}')\n"
        "log@ = open(f'{far@}/log', 'w')",
        "print(step, file=log@, flush=True)", "", is_of_set_up=True,
    ),
    "new folder": Part(
        "os.mkdir(far@ := f'{FAR}/new@'); open(f'{far@}/all', 'x').close()",
        "open(f'{far@}/all', 'a').write(str(step))\n"
        "for n@ in range(300): Path(far@, f'{step}.{n@}').write_text('1')",
        "", is_of_set_up=True,
    ),
    "begun by a step": Part(
        "", "atoms.write(f'{FAR}/md@.xyz', append=True)", "", is_of_set_up=True
    ),
    "read with next": Part(
        "Path('rows@').write_bytes('é,1\\r\\n2\\n3\\n4\\n5\\n6\\n'.encode())\n"
        "rows@ = open('rows@', encoding='utf-8'); next(rows@)",
        "", "next(rows@) if step % 2 else rows@.readline()",
    ),
    "log elsewhere": Part(
        "other@ = VelocityVerlet(small(@), units.fs, logfile=f'{FAR}/md@.log')\n"
        "other@.atoms.calc = EMT()",
        "other@.run(1)", "", is_of_set_up=True,
    ),
}  # fmt: skip


def driver(seed, parts, folder):
    """Its code, and its helpers by their names. It dies after each save, and in one set-up."""
    chance, helpers = random.Random(seed), {"kit/__init__.py": ""}
    top, set_up, loop = [f"FOLDER = {str(folder)!r}", TOP], [], []
    for number, part in enumerate(chance.sample(parts, len(parts)), 1):
        make, each, shown, head, helper = (
            text.replace("@", str(number)).replace("AT_", "@") for text in part[:5]
        )
        first = -1 if part.is_of_set_up else chance.choice((-1, -1, 0, 1, 2))
        top.append(head)
        helpers[f"kit/part{number}.py"] = helper
        if first < 0:
            set_up.append(make)
        else:
            loop.append(f"if step == {first}:\n{_within(make)}")
        shows = f"\nprint(step, {number}, {shown}, file=shown)" * bool(shown)
        loop.append(f"if step >= {first}:\n{_within(each + shows)}")
    body = "\n".join(
        [
            "np.random.seed(1); random.seed(2); atoms, here = small(0), os.getcwd()",
            "atoms.calc = EMT()",
            "md = Langevin(atoms, units.fs, temperature_K=300, friction=0.1, fixcm=False)",
            *set_up,
            "os.path.exists(f'{FOLDER}/in 2') and die_once('in the set-up')",
            "for step in driver.steps(atoms):",
            _within("\n".join(["md.run(2)", *loop, "step and die_once(f'in {step}')"])),
        ]
    )
    opening = "with open('shown', 'w') as shown, contextlib.ExitStack() as stack:"
    code = "\n".join([*top, "def main(driver):", _within(f"{opening}\n{_within(body)}")])
    return code, helpers


def _within(lines):
    return textwrap.indent(lines.strip("\n") or "pass", "    ")
