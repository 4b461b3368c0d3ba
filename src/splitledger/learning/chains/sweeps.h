/* BatchNorm and GroupNorm, as sweeps over a matrix with a row for each pixel. blocks.h includes
 * this file once for each kind of vector. A lane is a channel, so their number changes no bit.
 *
 * Going forward, three sweeps find the mean, the variance about that mean, and the output. Going
 * backward, one finds two sums, and another the inputs' gradient. A ReLU after the norm costs no
 * sweep of its own, and its output need not be kept: the backward pass computes it again. */

typedef uint32_t NAMED(Words) __attribute__((vector_size(4 * LANES)));
typedef uint16_t NAMED(Halves) __attribute__((vector_size(2 * LANES)));
#define INLINE TARGET static inline __attribute__((always_inline))
#define AT(line) (*(Vector *)((line) + column))

INLINE Vector NAMED(load)(const void *from, Index place, Index lanes, const bool is_narrow) {
    if (!is_narrow)
        return lanes == LANES ? *(const Vector *)((const float *)from + place)
                              : NAMED(load_first)((const float *)from + place, lanes);
    NAMED(Halves) halves = {0};
    memcpy(&halves, (const uint16_t *)from + place, 2 * lanes);
    return (Vector)(WIDENED(halves) << 16);
}

/* A bfloat16 is rounded to the nearest, and a tie to the even one. */
INLINE void NAMED(store)(void *to, Index place, Index lanes, const bool is_narrow, Vector vector) {
    if (is_narrow) {
        NAMED(Words) bits = (NAMED(Words))vector;
        bits = (bits + 0x7FFF + (bits >> 16 & 1)) | (NAMED(Words))(vector != vector);
        NAMED(Halves) halves = __builtin_convertvector(bits >> 16, NAMED(Halves));
        memcpy((uint16_t *)to + place, &halves, 2 * lanes);
    } else if (lanes == LANES)
        *(Vector *)((float *)to + place) = vector;
    else
        NAMED(store_first)((float *)to + place, vector, lanes);
}

/* Takes one vector's channels through a few rows. The sums stay in registers meanwhile. */
INLINE void NAMED(visit)(const Sweep sweep, const bool is_narrow, const bool rectifies,
                         const Strip *strip, Index row, Index rows, Index column, Index lanes) {
    Vector mean = AT(strip->mean), gain = AT(strip->gain), shift = AT(strip->shift);
    Vector slope = AT(strip->slope), pull = AT(strip->pull), offset = AT(strip->offset);
    Vector outer = AT(strip->outer), sum = AT(strip->sums), product = AT(strip->products);
    for (Index place = row * strip->step + column; rows--; place += strip->step) {
        Vector value = NAMED(load)(strip->inputs, place, lanes, is_narrow), pulled = {0};
        Vector centred = value - mean, output = centred * gain + shift;
        if (sweep == PULLS || sweep == GRADIENTS)
            pulled = NAMED(load)(strip->pulled, place, lanes, is_narrow);
        if (rectifies)
            pulled = ZEROED(pulled, output <= 0), output = NAMED(rectified)(output);
        if (sweep == VALUES)
            sum += value;
        else if (sweep == SQUARES)
            product += centred * centred;
        else if (sweep == PULLS)
            sum += pulled, product += pulled * centred;
        else if (sweep == OUTPUTS)
            NAMED(store)(strip->made, place, lanes, is_narrow, output);
        else
            NAMED(store)(strip->made, place, lanes, is_narrow,
                         (centred * slope + pulled * pull - offset) * outer);
    }
    if (sweep == VALUES || sweep == PULLS)
        AT(strip->sums) = sum;
    if (sweep == SQUARES || sweep == PULLS)
        AT(strip->products) = product;
}

INLINE void NAMED(sweep_as)(const Sweep sweep, const bool is_narrow, const bool rectifies,
                            const Strip *given, Index row, Index end) {
    const Strip strip = *given; /* which no store can then be thought to change */
    Index whole = strip.columns / LANES * LANES;
    for (; row < end; row += strip.rows_at_once) {
        Index rows = least(strip.rows_at_once, end - row);
        for (Index column = 0; column < whole; column += LANES)
            NAMED(visit)(sweep, is_narrow, rectifies, &strip, row, rows, column, LANES);
        if (whole < strip.columns)
            NAMED(visit)(sweep, is_narrow, rectifies, &strip, row, rows, whole,
                         strip.columns % LANES);
    }
}

#define SWEEP(kind, may_rectify)                                                                   \
    case kind:                                                                                     \
        if (strip->is_narrow)                                                                      \
            NAMED(sweep_as)(kind, true, false, strip, row, end);                                   \
        else if (may_rectify && strip->rectifies)                                                  \
            NAMED(sweep_as)(kind, false, true, strip, row, end);                                   \
        else                                                                                       \
            NAMED(sweep_as)(kind, false, false, strip, row, end);                                  \
        break;

TARGET static void NAMED(sweep)(Sweep kind, const Strip *strip, Index row, Index end) {
    switch (kind) {
        SWEEP(VALUES, false)
        SWEEP(SQUARES, false)
        SWEEP(PULLS, true)
        SWEEP(OUTPUTS, true)
        SWEEP(GRADIENTS, true)
    }
}

/* Adds one line to another, and clears it. */
TARGET static void NAMED(carry)(float *to, float *from, Index width) {
    for (Index column = 0; column < width; column += LANES)
        AT(to) += AT(from), AT(from) = (Vector){0};
}

/* For a gradient's norm. Each 4,096 values are dealt into 64 chains, which go on in double. */
TARGET static double NAMED(add_squares)(const float *values, Index count) {
    enum { CHAINS = 64, RUN = 64 * CHAINS };
    double totals[CHAINS] = {0}, total = 0;
    Index done = 0;
    while (done + CHAINS <= count) {
        float sums[CHAINS] = {0};
        for (Index end = least(done + RUN, count); done + CHAINS <= end; done += CHAINS)
            for (int i = 0; i < CHAINS; i++)
                sums[i] += values[done + i] * values[done + i];
        for (int i = 0; i < CHAINS; i++)
            totals[i] += sums[i];
    }
    for (; done < count; done++)
        total += values[done] * values[done];
    for (int i = 0; i < CHAINS; i++)
        total += totals[i];
    return total;
}

#undef INLINE
#undef AT
#undef SWEEP
