/* Convolutions with the same bits on every processor: the module that Python calls.
 *
 * Tensors arrive as buffers, which state their own sizes and strides. This file checks them against
 * each other, and pieces.h derives every offset from them. So no argument can make the kernel read
 * or write outside a buffer. Python's lock is released while the kernel computes. */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <dlfcn.h>
#include <float.h>
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#ifdef __FAST_MATH__
#error "-ffast-math would let the compiler reorder the sums, and so change the bits."
#endif

typedef int64_t Index;
#define LARGEST_SIZE INT32_MAX         /* so that the product of two sizes is an Index */
#define LARGEST_BYTES ((Index)1 << 44) /* so that a tensor's size times the threads is one too */
enum { MOST_THREADS = 1024, STACK_DIMENSIONS = 3 };
#define EACH(i, count) _Pragma("GCC unroll 8") for (int i = 0; i < (count); i++)

static inline Index least(Index a, Index b) { return a < b ? a : b; }
static inline Index most(Index a, Index b) { return a > b ? a : b; }
static inline Index parts(Index whole, Index part) { return (whole + part - 1) / part; }
static inline Index rounded(Index whole, Index part) { return parts(whole, part) * part; }
static Index common_divisor(Index a, Index b) { return b ? common_divisor(b, a % b) : a; }

#include "copies.h"
#include "pieces.h"

/* A panel has a line of two vectors for each term. Its spare line keeps neighbouring panels out of
 * the same sets of the cache. */
enum { MOST_ROWS = 8, PANEL_PIXELS = 128, PANEL_LINES = PANEL_PIXELS + 1 };

/* A term's place within a row of the source, and that of its line within the panel. */
typedef struct {
    Index place, line;
} Term;

/* A few rows of results. Each term is a value of the source times a line of the panel. */
typedef struct {
    Index rows, columns;
    const float *source, *panel;
    float *target;
    const Index *source_rows, *target_rows;
    const Index *places; /* within a row of the source, of each term or each span of terms */
    Index count;
    uintptr_t ahead, pace; /* each term moves this address on by `pace` bytes, and prefetches it */
    /* Only for whole chains: the spans' first lines, their length, and the line to start from. */
    const Index *lines;
    Index length;
    const float *start;
    bool rectifies;
    const Term *terms; /* only for listed chains: `count` times `length` of them */
} Block;

/* Some columns of a norm's matrix. Each line has a value for each column, and fills its vectors. */
typedef struct {
    const void *inputs, *pulled;
    void *made;
    Index step, columns, rows_at_once;
    bool is_narrow, rectifies;              /* it is narrow if the maps are bfloat16 */
    float *mean, *gain, *shift;             /* the lines that give the output */
    float *slope, *pull, *offset, *outer;   /* those that give the inputs' gradient */
    float *sums, *products;                 /* those that a sweep adds to */
} Strip;
typedef enum { VALUES, SQUARES, PULLS, OUTPUTS, GRADIENTS } Sweep;

typedef struct {
    Index width, rows; /* of the largest block */
    void (*whole_chains)(Block *), (*continue_chains)(Block *), (*listed_chains)(Block *);
    void (*gather_lines)(float *, const float *, const float *, const Index *, Index, Index,
                         float *);
    void (*sweep)(Sweep, const Strip *, Index, Index), (*carry)(float *, float *, Index);
    double (*add_squares)(const float *, Index);
} Path;

#define NAMED(name) name##_plain
#define TARGET
#define LANES 4
#define ROWS 4
#define SPREAD(x) ((Vector){x, x, x, x})
#define WIDENED(halves) __builtin_convertvector(halves, NAMED(Words))
#define LANE(i, a, b, c) __builtin_fmaf(a[i], b[i], c[i])
#define FUSED(...)                                                                                 \
    ((Vector){LANE(0, __VA_ARGS__), LANE(1, __VA_ARGS__), LANE(2, __VA_ARGS__),                    \
              LANE(3, __VA_ARGS__)})
#include "blocks.h"

#ifdef __x86_64__
#include <immintrin.h>

#define NAMED(name) name##_avx2
#define TARGET __attribute__((target("avx2,fma")))
#define LANES 8
#define ROWS 6
#define SPREAD _mm256_set1_ps
#define WIDENED(halves) ((NAMED(Words))_mm256_cvtepu16_epi32((__m128i)halves))
#define FUSED _mm256_fmadd_ps
#include "blocks.h"

#define NAMED(name) name##_avx512
#define TARGET __attribute__((target("avx512f")))
#define LANES 16
#define ROWS 8
#define SPREAD _mm512_set1_ps
#define WIDENED(halves) ((NAMED(Words))_mm512_cvtepu16_epi32((__m256i)halves))
#define FUSED _mm512_fmadd_ps
#include "blocks.h"
#endif

#include "passes.h"

#include "norms.h"
#include "zeros.h"

/* Returns the quickest path of this processor whose vectors have at most so many lanes. */
static const Path *path_within(int lanes) {
#ifdef __x86_64__
    if (lanes >= 16 && __builtin_cpu_supports("avx512f"))
        return &path_avx512;
    if (lanes >= 8 && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        return &path_avx2;
#endif
    return &path_plain;
}

static const Path *chosen_path;

static bool require(bool holds, const char *problem) {
    if (!holds)
        PyErr_SetString(PyExc_ValueError, problem);
    return holds;
}

static bool borrow(PyObject *array, Py_buffer *view, bool is_written) {
    if (PyObject_GetBuffer(array, view, is_written ? PyBUF_RECORDS : PyBUF_RECORDS_RO))
        return false;
    bool is_usable = !strcmp(view->format, "f") && (uintptr_t)view->buf % 4 == 0;
    for (int d = 0; d < view->ndim; d++)
        is_usable &= view->shape[d] <= LARGEST_SIZE && view->strides[d] % 4 == 0;
    return require(is_usable && 0 < view->len && view->len <= LARGEST_BYTES,
                   "an array is empty, too large, or not of aligned float32");
}

/* Returns the dimension that holds an axis, or -1 if a tensor of so few dimensions lacks it. */
static int dimension_of(int axis, int dimensions) {
    int found = dimensions - AXES + axis;
    return axis == 0 ? 0 : found >= 2 ? found : -1;
}

static bool read_maps(const Py_buffer *view, Maps *maps) {
    *maps = (Maps){view->buf, view->shape[1]};
    for (int a = 0; a < AXES; a++) {
        int d = dimension_of(a, view->ndim);
        maps->size[a] = d < 0 ? 1 : view->shape[d];
        maps->step[a] = maps->size[a] == 1 ? 0 : view->strides[d] / 4;
    }
    return require(maps->channels == 1 || view->strides[1] == 4, "the channels do not lie last");
}

static bool read_setting(PyObject *settings, int place, Index smallest, Index *found) {
    PyObject *item = PyTuple_GetItem(settings, place);
    if (!item || ((*found = PyLong_AsLongLong(item)) == -1 && PyErr_Occurred()))
        return false;
    return require(smallest <= *found && *found <= LARGEST_SIZE,
                   "a stride, padding or dilation is out of range");
}

enum { SOURCE, TARGET_MAPS, WEIGHTS, BIAS, RECTIFIED, ARRAYS };

static bool read_work(const Py_buffer *views, PyObject **settings, Work *work) {
    Layer *layer = &work->layer;
    const Py_buffer *weights = &views[WEIGHTS], *bias = &views[BIAS];
    int dimensions = weights->ndim, down = layer->is_transposed ? 0 : 1;
    if (!require(2 <= dimensions && dimensions <= AXES + 1 && views[SOURCE].ndim == dimensions &&
                     views[TARGET_MAPS].ndim == dimensions,
                 "the arrays' dimensions do not agree") ||
        !read_maps(&views[SOURCE], &layer->source) ||
        !read_maps(&views[TARGET_MAPS], &layer->target))
        return false;
    layer->taps = 1;
    for (int a = 0; a < AXES; a++) {
        int d = dimension_of(a, dimensions);
        Axis *axis = &layer->axes[a];
        *axis = (Axis){d > 0 ? weights->shape[d] : 1, 1, 0, 1};
        layer->taps *= axis->taps;
        if (d > 0 && !(read_setting(settings[0], d - 2, 1, &axis->stride) &&
                       read_setting(settings[1], d - 2, 0, &axis->padding) &&
                       read_setting(settings[2], d - 2, 1, &axis->dilation)))
            return false;
    }
    work->weights =
        (Matrix){weights->buf, weights->strides[down] / 4, weights->strides[1 - down] / 4};
    work->bias = bias->buf;
    return require(dimensions == 2 || PyBuffer_IsContiguous(weights, 'C'),
                   "the filters are not contiguous") &&
           require(weights->shape[down] == layer->source.channels &&
                       weights->shape[1 - down] == layer->target.channels,
                   "the channels do not agree") &&
           require(!bias->buf || (bias->len == 4 * layer->target.channels &&
                                  PyBuffer_IsContiguous(bias, 'C')),
                   "there is not one bias for each channel");
}

static bool read_rectified(const Py_buffer *views, Work *work) {
    const Py_buffer *own = &views[RECTIFIED], *target = &views[TARGET_MAPS];
    bool is_alike = own->ndim == target->ndim && own->ndim != STACK_DIMENSIONS;
    for (int d = 0; is_alike && d < own->ndim; d++)
        is_alike = own->shape[d] == target->shape[d] &&
                   (own->shape[d] == 1 || own->strides[d] == target->strides[d]);
    work->rectified = own->buf;
    return require(!own->buf || is_alike, "the ReLU's output does not lie as the target does");
}

/* Arrays of three dimensions are stacks of matrices. Any others are a stack of one layer. */
static bool read_stack(const Py_buffer *views, PyObject **settings, Stack *stack) {
    Py_buffer first[ARRAYS];
    memcpy(first, views, sizeof first);
    stack->count = 1;
    if (views[WEIGHTS].ndim == STACK_DIMENSIONS) {
        Index *steps[] = {&stack->source_step, &stack->target_step, &stack->weights_step};
        stack->count = views[WEIGHTS].shape[0];
        for (int i = SOURCE; i <= WEIGHTS; i++) {
            if (!require(views[i].ndim == STACK_DIMENSIONS && views[i].shape[0] == stack->count,
                         "the stacks do not agree"))
                return false;
            *steps[i] = views[i].strides[0] / 4;
            first[i].ndim--, first[i].shape++, first[i].strides++;
        }
    }
    return read_work(first, settings, &stack->first) && read_rectified(views, &stack->first);
}

static const char SUMS[] = "splitledger's sums";

static void free_sums(PyObject *capsule) {
    Sums *sums = PyCapsule_GetPointer(capsule, SUMS);
    free(sums->tiles), free(sums);
}

static PyObject *new_sums(PyObject *module, PyObject *nothing) {
    Sums *sums = calloc(1, sizeof *sums);
    PyObject *capsule = sums ? PyCapsule_New(sums, SUMS, free_sums) : PyErr_NoMemory();
    if (!capsule)
        free(sums);
    return capsule;
}

static PyObject *call(bool (*compute)(Work *), PyObject *arguments) {
    PyObject *arrays[ARRAYS] = {[RECTIFIED] = Py_None}, *settings[3], *sums = NULL;
    int is_transposed, threads, studies = 0;
    if (!PyArg_ParseTuple(arguments, "OOOO(O!O!O!)pi|O(Oi)", &arrays[SOURCE], &arrays[TARGET_MAPS],
                          &arrays[WEIGHTS], &arrays[BIAS], &PyTuple_Type, &settings[0],
                          &PyTuple_Type, &settings[1], &PyTuple_Type, &settings[2], &is_transposed,
                          &threads, &arrays[RECTIFIED], &sums, &studies))
        return NULL;
    Stack stack = {{.layer.is_transposed = is_transposed, .path = chosen_path}, compute};
    stack.first.threads = parallel_for ? most(1, least(threads, MOST_THREADS)) : 1;
    stack.first.studies = most(0, studies);
    if (sums && !(stack.first.sums = PyCapsule_GetPointer(sums, SUMS)))
        return NULL;
    Py_buffer views[ARRAYS] = {0};
    bool is_done = true;
    for (int i = 0; is_done && i < ARRAYS; i++) {
        bool is_written = compute == convolve ? i == TARGET_MAPS : i == WEIGHTS || i == BIAS;
        is_done = (i >= BIAS && arrays[i] == Py_None) || borrow(arrays[i], &views[i], is_written);
    }
    is_done = is_done && read_stack(views, settings, &stack) &&
              require(!sums || stack.count == 1, "a stack cannot be added up a few at a time");
    if (is_done) {
        Py_BEGIN_ALLOW_THREADS
        is_done = complete_stack(&stack);
        Py_END_ALLOW_THREADS
        if (!is_done)
            PyErr_NoMemory();
    }
    for (int i = 0; i < ARRAYS; i++)
        PyBuffer_Release(&views[i]);
    if (is_done && sums)
        return PyLong_FromLongLong(stack.first.sums->studies);
    return is_done ? Py_NewRef(Py_None) : NULL;
}

/* Both take (source, target, weights, bias, (stride, padding, dilation), is_transposed, threads).
 * `convolve` writes the target. `correlate` takes the target for a gradient, and writes those of
 * the weights and the bias. If a ReLU follows the layer, a further argument is that ReLU's
 * output, which for `convolve` is the target again.
 *
 * `correlate` can be called again and again while a batch arrives, by one thread at a time. Its
 * last argument is then (what `new_sums` gave, the studies so far), and the others stay the same.
 * It returns how many studies it has done with, and has written its results once those are all. */
static PyObject *call_convolve(PyObject *module, PyObject *arguments) {
    return call(convolve, arguments);
}
static PyObject *call_correlate(PyObject *module, PyObject *arguments) {
    return call(correlate, arguments);
}

static PyObject *call_transpose(PyObject *module, PyObject *arguments) {
    PyObject *source, *target;
    int threads;
    if (!PyArg_ParseTuple(arguments, "OOi", &source, &target, &threads))
        return NULL;
    Py_buffer from = {0}, to = {0};
    bool is_done = borrow(source, &from, false) && borrow(target, &to, true) &&
                   require(from.ndim == 3 && from.len == to.len &&
                               PyBuffer_IsContiguous(&from, 'C') && PyBuffer_IsContiguous(&to, 'C'),
                           "the arrays are not contiguous and of one size");
    if (is_done) {
        Transposition work = {from.buf, to.buf, from.shape[0], from.shape[1], from.shape[2], 1};
        if (parallel_for)
            work.threads = most(1, least(least(threads, MOST_THREADS), from.len >> 17));
        Py_BEGIN_ALLOW_THREADS
        is_done = run(transpose_tasks, work.threads, &work);
        Py_END_ALLOW_THREADS
        if (!is_done)
            PyErr_NoMemory();
    }
    PyBuffer_Release(&from), PyBuffer_Release(&to);
    return is_done ? Py_NewRef(Py_None) : NULL;
}

enum { INPUTS, PULLED, MADE, GAINS, SHIFTS, STATISTICS, OF_GAINS, OF_SHIFTS, NORM_ARRAYS };

static bool read_norm(const Py_buffer *views, Norm *norm) {
    const Py_buffer *inputs = &views[INPUTS], *statistics = &views[STATISTICS];
    if (!require(inputs->buf && inputs->len > 0 && inputs->len <= LARGEST_BYTES && inputs->ndim &&
                     (inputs->itemsize == 4 || (inputs->itemsize == 2 && !norm->rectifies)) &&
                     statistics->len > 0 && statistics->ndim == 3 && statistics->shape[0] == 3,
                 "the maps or the statistics are not those of a norm"))
        return false;
    Index channels = inputs->shape[inputs->ndim - 1], matrices = statistics->shape[1];
    Index groups = statistics->shape[2], pixels = inputs->len / inputs->itemsize / channels;
    bool fits = channels % groups == 0 && pixels % matrices == 0 && channels <= LARGEST_SIZE;
    for (int i = 0; i < NORM_ARRAYS; i++) {
        Index values = i == STATISTICS ? 3 * matrices * groups : channels * (i > MADE ? 1 : pixels);
        Index size = i > MADE ? 4 : inputs->itemsize;
        fits &= !views[i].buf || (views[i].itemsize == size && views[i].len == values * size &&
                                  (uintptr_t)views[i].buf % size == 0);
    }
    if (!require(fits && (views[PULLED].buf || views[MADE].buf), "the norm's arrays do not agree"))
        return false;
    norm->inputs = inputs->buf, norm->pulled = views[PULLED].buf, norm->made = views[MADE].buf;
    norm->weight = views[GAINS].buf, norm->bias = views[SHIFTS].buf;
    norm->mean = statistics->buf, norm->scale = norm->mean + matrices * groups;
    norm->variance = norm->scale + matrices * groups;
    norm->of_weight = views[OF_GAINS].buf, norm->of_bias = views[OF_SHIFTS].buf;
    norm->matrices = matrices, norm->rows = pixels / matrices, norm->channels = channels;
    norm->group = channels / groups, norm->value_bytes = inputs->itemsize;
    return true;
}

/* Takes (inputs, pulled, made, weight, bias, statistics, of_weight, of_bias, epsilon, rectifies,
 * is_fixed, threads). The maps are contiguous, with their channels last. `statistics` has the mean,
 * the scale and the variance of each matrix and group. Without `pulled`, it writes those and the
 * output. With it, it writes whichever of the three gradients are not None. */
static PyObject *call_normalise(PyObject *module, PyObject *arguments) {
    PyObject *arrays[NORM_ARRAYS];
    int rectifies, is_fixed, threads;
    float epsilon;
    if (!PyArg_ParseTuple(arguments, "OOOOOOOOfppi", &arrays[0], &arrays[1], &arrays[2], &arrays[3],
                          &arrays[4], &arrays[5], &arrays[6], &arrays[7], &epsilon, &rectifies,
                          &is_fixed, &threads))
        return NULL;
    Norm norm = {chosen_path, .epsilon = epsilon, .rectifies = rectifies, .is_fixed = is_fixed};
    Py_buffer views[NORM_ARRAYS] = {0};
    bool is_done = true;
    for (int i = 0; is_done && i < NORM_ARRAYS; i++) {
        int flags = PyBUF_C_CONTIGUOUS | (i == MADE || i >= STATISTICS ? PyBUF_WRITABLE : 0);
        is_done = arrays[i] == Py_None || !PyObject_GetBuffer(arrays[i], &views[i], flags);
    }
    if ((is_done = is_done && read_norm(views, &norm))) {
        Py_BEGIN_ALLOW_THREADS
        is_done = normalise(&norm, parallel_for ? most(1, least(threads, MOST_THREADS)) : 1);
        Py_END_ALLOW_THREADS
        if (!is_done)
            PyErr_NoMemory();
    }
    for (int i = 0; i < NORM_ARRAYS; i++)
        PyBuffer_Release(&views[i]);
    return is_done ? Py_NewRef(Py_None) : NULL;
}

/* Returns infinity if float32 could not hold the sum. */
static PyObject *call_add_squares(PyObject *module, PyObject *array) {
    Py_buffer view;
    if (PyObject_GetBuffer(array, &view, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT))
        return NULL;
    double sum = 0;
    bool fits = require(!strcmp(view.format, "f") && (uintptr_t)view.buf % 4 == 0,
                        "the array is not of aligned float32");
    if (fits) {
        Py_BEGIN_ALLOW_THREADS
        sum = chosen_path->add_squares(view.buf, view.len / 4);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&view);
    return fits ? PyFloat_FromDouble(sum > FLT_MAX ? INFINITY : sum) : NULL;
}

typedef enum { MARKS, THINS, FILLS } Job;

static PyObject *call_on_zeros(Job job, PyObject *arguments) {
    const char *formats[] = {"y*w*", "y*y*w*n", "w*y*y*n"};
    Py_buffer whole, bitmap, thin = {0};
    Py_ssize_t size = 4;
    if (!PyArg_ParseTuple(arguments, formats[job], &whole, &bitmap, &thin, &size))
        return NULL;
    bool has_avx2 = chosen_path != &path_plain, has_room = true;
    bool fits = require((size == 1 || size == 2 || size == 4) && whole.len % size == 0 &&
                            whole.len / size <= 8 * bitmap.len,
                        "the bitmap does not fit the values");
    Thinning work = {whole.buf, thin.buf, bitmap.buf, fits ? whole.len / size : 0, size, thin.len};
    if (fits) {
        Py_BEGIN_ALLOW_THREADS
        if (job == MARKS)
            mark(&work, has_avx2);
        else
            has_room = move(&work, job == FILLS, has_avx2);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&whole), PyBuffer_Release(&bitmap), PyBuffer_Release(&thin);
    fits = fits && require(has_room, "the bitmap marks more values than there are");
    return fits ? PyLong_FromLongLong(work.kept * size) : NULL;
}

/* `mark` takes (values, bitmap). The other two take (values, bitmap, the marked values, the size of
 * a value), and return how many bytes the marked values have. */
static PyObject *call_mark(PyObject *module, PyObject *arguments) {
    return call_on_zeros(MARKS, arguments);
}
static PyObject *call_thin(PyObject *module, PyObject *arguments) {
    return call_on_zeros(THINS, arguments);
}
static PyObject *call_fill(PyObject *module, PyObject *arguments) {
    return call_on_zeros(FILLS, arguments);
}

static PyObject *limit_lanes(PyObject *module, PyObject *arguments) {
    int lanes;
    if (!PyArg_ParseTuple(arguments, "i", &lanes))
        return NULL;
    chosen_path = path_within(lanes);
    return PyLong_FromLong(chosen_path->width / 2);
}

/* PyTorch's own threads do the work, as a second pool would compete with them for the cores. */
static PyObject *use_threads_of(PyObject *module, PyObject *arguments) {
    const char *file;
    if (!PyArg_ParseTuple(arguments, "y", &file))
        return NULL;
    void *library = dlopen(file, RTLD_LAZY | RTLD_NOLOAD);
    parallel_for = library ? dlsym(library, "torch_parallel_for") : NULL;
    return PyBool_FromLong(parallel_for != NULL);
}

static PyMethodDef functions[] = {
    {"convolve", call_convolve, METH_VARARGS},
    {"correlate", call_correlate, METH_VARARGS},
    {"new_sums", new_sums, METH_NOARGS},
    {"transpose", call_transpose, METH_VARARGS},
    {"normalise", call_normalise, METH_VARARGS},
    {"add_squares", call_add_squares, METH_O},
    {"mark", call_mark, METH_VARARGS},
    {"thin", call_thin, METH_VARARGS},
    {"fill", call_fill, METH_VARARGS},
    {"limit_lanes", limit_lanes, METH_VARARGS},
    {"use_threads_of", use_threads_of, METH_VARARGS},
    {0},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, -1, functions};

PyMODINIT_FUNC PyInit__kernel(void) {
    chosen_path = path_within(INT_MAX);
    number_strips(), number_lanes();
    return PyModule_Create(&definition);
}
