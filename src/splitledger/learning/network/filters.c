/* The gradient of a convolution's filters and biases, for maps that lie channels last: see
 * convolutions.py.
 *
 * A *place* is one position in one study's output, and a *tap* is one weight of a filter. Each
 * weight's gradient is one chain of fused multiply-adds, over all places in order. Vectors run
 * across filters and never along a chain, so how the work is cut up changes no bit.
 *
 * Places are taken a chunk at a time, and the next chunk is fetched while this one is computed.
 */

#include <immintrin.h>

#define KERNEL __attribute__((target("avx2,fma")))
#define EACH_TAP _Pragma("GCC unroll 8") for (int tap = 0; tap < TAPS; tap++)

/* Ten sums fit the registers, and are enough to keep two multipliers busy. */
enum { TAPS = 5, FILTERS = 16, CHUNK_PLACES = 128, LINE_FLOATS = 16 };

struct work {
    const float *input;    /* padded */
    const float *gradient; /* places × filters */
    const float *output;   /* likewise, if a ReLU follows, whose gradient this is; or NULL */
    const long *taps;      /* where each lies in the input, from a place's corner */
    const long *corners;   /* where each place of a study begins in that study's input */
    float *of_weights;     /* taps × filters, zeroed */
    float *of_biases;      /* zeroed */
    long tap_count;        /* a multiple of TAPS */
    long filters;          /* a multiple of FILTERS */
    long studies, study_places, study_floats;
};

struct chunk {
    long first, count;
    const float *corners[CHUNK_PLACES];
    __m256 gradient[CHUNK_PLACES][2]; /* of FILTERS filters */
};

/* Memory that is asked for a share at a time, between one sum and the next. */
struct ahead {
    const float *next, *end;
    long share_lines;
};

static long least(long one, long other) { return one < other ? one : other; }

static struct ahead spread(const float *start, long floats, long shares) {
    return (struct ahead){start, start + floats, floats / (LINE_FLOATS * shares) + 1};
}

static inline void fetch_share(struct ahead *ahead) {
    for (long line = 0; line < ahead->share_lines && ahead->next < ahead->end; line++) {
        _mm_prefetch(ahead->next, _MM_HINT_T1);
        ahead->next += LINE_FLOATS;
    }
}

static const float *corner_of(const struct work *work, long place) {
    long study = place / work->study_places;
    return work->input + study * work->study_floats + work->corners[place % work->study_places];
}

static void find_corners(const struct work *work, struct chunk *chunk) {
    const float *study = work->input + chunk->first / work->study_places * work->study_floats;
    long within = chunk->first % work->study_places;
    for (long place = 0; place < chunk->count; place++) {
        chunk->corners[place] = study + work->corners[within];
        if (++within == work->study_places)
            within = 0, study += work->study_floats;
    }
}

/* Eight gradients, back through the ReLU if there is one. */
KERNEL static inline __m256 gradient_at(const float *gradient, const float *output, long at) {
    __m256 values = _mm256_loadu_ps(gradient + at);
    if (!output)
        return values;
    __m256 passed = _mm256_cmp_ps(_mm256_loadu_ps(output + at), _mm256_setzero_ps(), _CMP_NLE_UQ);
    return _mm256_and_ps(values, passed);
}

/* Takes the chunk's gradient for FILTERS filters, and adds it to their biases'. */
KERNEL static void gather(const struct work *work, struct chunk *chunk, long filter) {
    const float *gradient = work->gradient, *output = work->output;
    float *sums = work->of_biases + filter;
    long count = chunk->count, filters = work->filters, at = chunk->first * filters + filter;
    __m256 low = _mm256_loadu_ps(sums), high = _mm256_loadu_ps(sums + 8);
    for (long place = 0; place < count; place++, at += filters) {
        low += chunk->gradient[place][0] = gradient_at(gradient, output, at);
        high += chunk->gradient[place][1] = gradient_at(gradient, output, at + 8);
    }
    _mm256_storeu_ps(sums, low);
    _mm256_storeu_ps(sums + 8, high);
}

/* Carries the chains of TAPS taps of FILTERS filters through the chunk. */
KERNEL static void add_up(const struct chunk *chunk, const long *taps, float *sums, long filters) {
    __m256 low[TAPS], high[TAPS];
    EACH_TAP {
        low[tap] = _mm256_loadu_ps(sums + tap * filters);
        high[tap] = _mm256_loadu_ps(sums + tap * filters + 8);
    }
    for (long place = 0; place < chunk->count; place++) {
        EACH_TAP {
            __m256 value = _mm256_set1_ps(chunk->corners[place][taps[tap]]);
            low[tap] = _mm256_fmadd_ps(value, chunk->gradient[place][0], low[tap]);
            high[tap] = _mm256_fmadd_ps(value, chunk->gradient[place][1], high[tap]);
        }
    }
    EACH_TAP {
        _mm256_storeu_ps(sums + tap * filters, low[tap]);
        _mm256_storeu_ps(sums + tap * filters + 8, high[tap]);
    }
}

KERNEL void filter_gradients(const struct work *work) {
    long places = work->studies * work->study_places, filters = work->filters;
    long shares = work->tap_count / TAPS * (filters / FILTERS);
    long reach = work->taps[work->tap_count - 1];
    struct chunk chunk;
    for (chunk.first = 0; chunk.first < places; chunk.first += CHUNK_PLACES) {
        chunk.count = least(CHUNK_PLACES, places - chunk.first);
        find_corners(work, &chunk);

        long next = chunk.first + chunk.count, end = least(next + CHUNK_PLACES, places);
        const float *read = chunk.corners[chunk.count - 1] + reach;
        struct ahead input = spread(read, corner_of(work, end - 1) + reach - read, shares);
        long at = next * filters, floats = (end - next) * filters;
        struct ahead gradient = spread(work->gradient + at, floats, shares), output = {0};
        if (work->output)
            output = spread(work->output + at, floats, shares);

        for (long filter = 0; filter < filters; filter += FILTERS) {
            gather(work, &chunk, filter);
            for (long tap = 0; tap < work->tap_count; tap += TAPS) {
                fetch_share(&input), fetch_share(&gradient), fetch_share(&output);
                float *sums = work->of_weights + tap * filters + filter;
                add_up(&chunk, work->taps + tap, sums, filters);
            }
        }
    }
}
