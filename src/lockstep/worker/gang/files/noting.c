// Tells Python code of each stream that is made. The classes of `_io` cannot be changed from Python.
#include <Python.h>

enum { CLASSES = 4 };

static PyObject *note;
static PyTypeObject *classes[CLASSES];
static initproc originals[CLASSES];

static int init(PyObject *stream, PyObject *arguments, PyObject *options) {
    int at = 0;
    while (!PyObject_TypeCheck(stream, classes[at])) at++;
    if (originals[at](stream, arguments, options)) return -1;
    PyObject *result = PyObject_CallOneArg(note, stream);
    Py_XDECREF(result);
    return result ? 0 : -1;
}

// In a class, and in those that have inherited its `__init__` by now.
static int replace_init(PyObject *class, initproc original) {
    if (((PyTypeObject *)class)->tp_init == original) ((PyTypeObject *)class)->tp_init = init;
    PyObject *heirs = PyObject_CallMethod((PyObject *)&PyType_Type, "__subclasses__", "O", class);
    int is_done = heirs != NULL;
    for (Py_ssize_t at = 0; is_done && at < PyList_GET_SIZE(heirs); at++)
        is_done = replace_init(PyList_GET_ITEM(heirs, at), original);
    Py_XDECREF(heirs);
    return is_done;
}

static PyObject *watch(PyObject *module, PyObject *arguments) {
    if (!PyArg_ParseTuple(arguments, "OOOOO", &note, classes, classes + 1, classes + 2, classes + 3))
        return NULL;
    Py_INCREF(note);
    for (int at = 0; at < CLASSES; at++) {
        if (originals[at]) continue;
        PyObject *class = (PyObject *)classes[at], *method = PyObject_GetAttrString(class, "__init__");
        if (!method) return NULL;
        originals[at] = classes[at]->tp_init;
        ((PyWrapperDescrObject *)method)->d_wrapped = init;  // For `super().__init__`.
        Py_DECREF(method);
        if (!replace_init(class, originals[at])) return NULL;
    }
    Py_RETURN_NONE;
}

typedef struct {
    PyTypeObject *class;
    PyObject *found;
} Search;

static int look_into(PyObject *each, Search *search);

static int look_if_untracked(PyObject *each, void *search) {
    return PyObject_GC_IsTracked(each) ? 0 : look_into(each, search);
}

// The collector does not list a compiled class's objects, nor the containers that have only such.
static int look_into(PyObject *each, Search *search) {
    if (PyObject_TypeCheck(each, search->class) && PyList_Append(search->found, each)) return -1;
    int has_parts = PyObject_GC_IsTracked(each) || PyDict_CheckExact(each) || PyTuple_CheckExact(each);
    if (PyType_IS_GC(search->class) || !has_parts) return 0;
    return Py_TYPE(each)->tp_traverse(each, look_if_untracked, search);
}

// No other thread runs while it holds all objects, which would fail one that builds a tuple.
static PyObject *instances(PyObject *module, PyObject *class) {
    PyObject *gc = PyImport_ImportModule("gc"), *found = PyList_New(0);
    PyObject *all = gc && found ? PyObject_CallMethod(gc, "get_objects", NULL) : NULL;
    if (!all) Py_CLEAR(found);
    for (Py_ssize_t at = 0; found && at < PyList_GET_SIZE(all); at++) {
        PyObject *each = PyList_GET_ITEM(all, at);
        if (each != found && look_into(each, &(Search){(PyTypeObject *)class, found})) Py_CLEAR(found);
    }
    Py_XDECREF(all);
    Py_XDECREF(gc);
    return found;
}

static PyMethodDef functions[] = {{"watch", watch, METH_VARARGS}, {"instances", instances, METH_O}, {0}};

PyMODINIT_FUNC PyInit_noting(void) {
    static PyModuleDef module = {PyModuleDef_HEAD_INIT, "noting", .m_size = -1, .m_methods = functions};
    return PyModule_Create(&module);
}
