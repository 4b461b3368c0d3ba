/* The innermost loops. kernel.c includes this file once for each kind of vector, after defining
 * NAMED, TARGET, LANES, ROWS, SPREAD, WIDENED and FUSED.
 *
 * A vector's lanes are neighbouring results, and are never added to each other. So neither LANES
 * nor ROWS can change a bit of any result. */

typedef float NAMED(Vector) __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
#define Vector NAMED(Vector)

/* Has +0.0 in each lane where the comparison holds. A comparison with NaN does not hold. */
#define ZEROED(vector, where) ((Vector)((__typeof__(where))(vector) & ~(where)))

/* These two touch no memory beyond the first `count` lanes. */
TARGET static inline Vector NAMED(load_first)(const float *from, Index count) {
#if LANES == 16
    return _mm512_maskz_loadu_ps((1u << count) - 1, from);
#else
    Vector vector = {0};
    if (count == LANES)
        return *(const Vector *)from;
    copy_line((float *)&vector, from, count % LANES);
    return vector;
#endif
}

TARGET static inline void NAMED(store_first)(float *to, Vector vector, Index count) {
#if LANES == 16
    _mm512_mask_storeu_ps(to, (1u << count) - 1, vector);
#else
    copy_line(to, (const float *)&vector, least(count, LANES));
#endif
}

#define ADD_TERM(place)                                                                            \
    do {                                                                                           \
        Vector line[2];                                                                            \
        EACH (v, vectors)                                                                          \
            line[v] = ((const Vector *)panel)[v];                                                  \
        EACH (r, rows) {                                                                           \
            Vector factor = SPREAD(from[r][place]);                                                \
            EACH (v, vectors)                                                                      \
                sums[r][v] = FUSED(factor, line[v], sums[r][v]);                                   \
        }                                                                                          \
        panel += 2 * LANES;                                                                        \
        __builtin_prefetch((const void *)(ahead += pace));                                         \
    } while (0)

/* Keeps a NaN, and the sign of a zero. */
TARGET static inline Vector NAMED(rectified)(Vector vector) {
#if LANES == 16
    return _mm512_max_ps((Vector){0}, vector);
#else
    return ZEROED(vector, vector < 0);
#endif
}

TARGET static inline __attribute__((always_inline)) void
NAMED(store_sums)(const int rows, const int vectors, const bool continues, Vector sums[ROWS][2],
                  const Block *block, const Index *target_rows) {
    if (!continues && block->rectifies)
        EACH (r, rows)
            EACH (v, vectors)
                sums[r][v] = NAMED(rectified)(sums[r][v]);
    float *target = block->target;
    if (continues || block->columns == vectors * LANES) {
        EACH (r, rows)
            EACH (v, vectors)
                ((Vector *)(target + target_rows[r]))[v] = sums[r][v];
        return;
    }
    Index last = block->columns - (vectors - 1) * LANES;
    EACH (r, rows) {
        Vector *to = (Vector *)(target + target_rows[r]);
        if (vectors == 2)
            *to++ = sums[r][0];
        NAMED(store_first)((float *)to, sums[r][vectors - 1], last);
    }
}

/* Computes a block whose size is known to the compiler, so that its sums stay in registers. */
TARGET static inline __attribute__((always_inline)) void
NAMED(fixed)(const int rows, const int vectors, const bool continues, Block *block) {
    Vector sums[ROWS][2];
    const float *from[ROWS];
    uintptr_t ahead = block->ahead, pace = block->pace;
    EACH (r, rows) {
        float *to = block->target + block->target_rows[r];
        from[r] = block->source + block->source_rows[r];
        __asm__("" : "+r"(from[r])); /* or the compiler would add the two again for every term */
        EACH (v, vectors)
            sums[r][v] = ((const Vector *)(continues ? to : block->start))[v];
        if (!continues)
            EACH (line, (vectors * LANES + 15) / 16)
                __builtin_prefetch(to + 16 * line, 1);
    }
    if (continues) {
        const float *panel = block->panel;
        const Index *place = block->places, *end = place + block->count;
        for (; place < end; place++)
            ADD_TERM(*place);
    } else {
        for (Index span = 0; span < block->count; span++) {
            const float *panel = block->panel + block->lines[span] * 2 * LANES;
            Index place = block->places[span], end = place + block->length;
            do
                ADD_TERM(place);
            while (++place < end);
        }
    }
    block->ahead = ahead;
    NAMED(store_sums)(rows, vectors, continues, sums, block, block->target_rows);
}

#define CASE(rows, continues)                                                                      \
    case rows:                                                                                     \
        if (rows <= ROWS && block->columns > LANES)                                                \
            NAMED(fixed)(rows, 2, continues, block);                                               \
        else if (rows <= ROWS)                                                                     \
            NAMED(fixed)(rows, 1, continues, block);                                               \
        break;
#define CASES(c)                                                                                   \
    CASE(1, c) CASE(2, c) CASE(3, c) CASE(4, c) CASE(5, c) CASE(6, c) CASE(7, c) CASE(8, c)

TARGET static void NAMED(whole_chains)(Block *block) {
    switch (block->rows) { CASES(false) }
}

TARGET static void NAMED(continue_chains)(Block *block) {
    switch (block->rows) { CASES(true) }
}

/* Whole chains for any multiple of ROWS rows, with one loop over a list of their terms. A first
 * layer's spans have so few terms that a loop for each span would take a quarter of its time. */
TARGET static inline __attribute__((always_inline)) void NAMED(listed)(const int vectors,
                                                                       Block *block) {
    uintptr_t ahead = block->ahead, pace = block->pace;
    const Term *end = block->terms + block->count * block->length;
    for (Index row = 0; row < block->rows; row += ROWS) {
        Vector sums[ROWS][2];
        const float *from[ROWS], *lines = block->panel;
        EACH (r, ROWS) {
            from[r] = block->source + block->source_rows[row + r];
            __asm__("" : "+r"(from[r]));
            EACH (v, vectors)
                sums[r][v] = ((const Vector *)block->start)[v];
        }
        const Term *term = block->terms;
        do {
            const int rows = ROWS;
            const float *panel = lines + term->line;
            ADD_TERM(term->place);
        } while (++term < end);
        NAMED(store_sums)(ROWS, vectors, false, sums, block, block->target_rows + row);
    }
    block->ahead = ahead;
}

TARGET static void NAMED(listed_chains)(Block *block) {
    if (block->columns > LANES)
        NAMED(listed)(2, block);
    else
        NAMED(listed)(1, block);
}

/* Copies `count` lines into panels, but only where `gates` is above zero, and adds the lines to
 * `totals` in order. Either of the two may be NULL. */
TARGET static void NAMED(gather_lines)(float *panels, const float *source, const float *gates,
                                       const Index *places, Index count, Index columns,
                                       float *totals) {
    for (Index k = 0; k < count; k++) {
        Vector *to = (Vector *)panels + 2 * k;
        Index place = places[k], left = columns;
        for (; left >= 2 * LANES; left -= 2 * LANES, place += 2 * LANES, to += 2 * PANEL_LINES)
            EACH (v, 2) {
                Vector line = ((const Vector *)(source + place))[v];
                to[v] = gates ? ZEROED(line, ((const Vector *)(gates + place))[v] <= 0) : line;
            }
        for (int v = 0; left && v < 2; v++, place += LANES) {
            Index lanes = most(0, least(LANES, left - v * LANES));
            Vector line = NAMED(load_first)(source + place, lanes);
            Vector gate = gates ? NAMED(load_first)(gates + place, lanes) : (Vector)SPREAD(1);
            to[v] = ZEROED(line, gate <= 0);
        }
    }
    for (Index n = 0; totals && n < columns; n += 2 * LANES) {
        Vector *total = (Vector *)(totals + n), sums[2] = {total[0], total[1]};
        const Vector *line = (const Vector *)(panels + n * PANEL_LINES);
        for (Index k = 0; k < count; k++)
            EACH (v, 2)
                sums[v] += line[2 * k + v];
        EACH (v, 2)
            total[v] = sums[v];
    }
}

#include "sweeps.h"

static const Path NAMED(path) = {
    2 * LANES, ROWS, NAMED(whole_chains), NAMED(continue_chains), NAMED(listed_chains),
    NAMED(gather_lines), NAMED(sweep), NAMED(carry), NAMED(add_squares)};

#undef Vector
#undef ZEROED
#undef ADD_TERM
#undef CASE
#undef CASES
#undef NAMED
#undef TARGET
#undef LANES
#undef ROWS
#undef SPREAD
#undef WIDENED
#undef FUSED
