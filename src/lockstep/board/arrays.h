/* NumPy's arrays, through the table of functions that it offers to compiled modules. Its own header
   would load NumPy in every process, and agents do without. These places and fields are part of its
   binary interface, in NumPy 1 and 2 alike. */

#include <Python.h>

enum { ABI_VERSION_AT = 0, ARRAY_TYPE_AT = 2, NEW_FROM_DESCR_AT = 94, SET_BASE_AT = 282 };
enum { C_CONTIGUOUS = 0x1, WRITEABLE = 0x400 };

typedef struct {
    PyObject_HEAD
    char *data;
    int ndim;
    Py_ssize_t *shape, *strides;
    PyObject *base, *dtype;
    int flags;
} Array;

static void **numpy_table;

static int use_numpy(PyObject *capsule) {
    void **table = PyCapsule_GetPointer(capsule, NULL);
    if (!table)
        return -1;
    if (((unsigned (*)(void))table[ABI_VERSION_AT])() >> 24 > 2) {
        PyErr_SetString(PyExc_ImportError, "this release of Lockstep needs NumPy 1 or 2");
        return -1;
    }
    numpy_table = table;
    return 0;
}

/* NULL unless the value is a plain ndarray, with rows that lie one after the other. */
static Array *contiguous_array(PyObject *value) {
    Array *array = (Array *)value;
    int is_array = (void *)Py_TYPE(value) == numpy_table[ARRAY_TYPE_AT];
    return is_array && array->ndim && array->flags & C_CONTIGUOUS ? array : NULL;
}

/* The array keeps `base` alive. */
static PyObject *array_over(
    char *data, PyObject *base, PyObject *dtype, int ndim, Py_ssize_t *shape, int writable
) {
    typedef PyObject *New(void *, PyObject *, int, Py_ssize_t *, void *, void *, int, void *);
    typedef int SetBase(PyObject *, PyObject *);
    PyObject *array = ((New *)numpy_table[NEW_FROM_DESCR_AT])(
        numpy_table[ARRAY_TYPE_AT], Py_NewRef(dtype), ndim, shape, NULL, data,
        writable * WRITEABLE, NULL
    );
    if (array && ((SetBase *)numpy_table[SET_BASE_AT])(array, Py_NewRef(base)))
        Py_CLEAR(array);
    return array;
}
