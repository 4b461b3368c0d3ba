/* The statistics of BatchNorm and GroupNorm, and their division among threads.
 *
 * The maps are matrices with a row for each pixel, and each group of columns has one mean and one
 * variance. BatchNorm has one matrix, and groups of one. GroupNorm has a matrix for each study.
 *
 * A column is added up in a *cascade*: runs of 16 or more rows, then runs of such runs, and so on.
 * Products are first cut into pieces, whose sums go through a further cascade. This is the order of
 * `_batch_norm` in `learning/norms.py`, so it decides the bits that stored runs replay to. A thread
 * takes whole groups, and so the number of threads changes none. */

enum { LEVELS = 4, PIECE_VALUES = 1 << 17 }; /* these decide bits */
enum { VALUES_A_THREAD = 1 << 17, LINE_COLUMNS = 32, CACHED_BYTES = 256 << 10 };

typedef struct {
    const Path *path;
    const char *inputs, *pulled; /* the output's gradient; or NULL, going forward */
    char *made;                  /* the output, or the inputs' gradient; or NULL */
    const float *weight, *bias;  /* either may be NULL */
    float *mean, *scale;         /* of each matrix and group */
    float *variance;             /* likewise, going forward */
    float *of_weight, *of_bias;  /* either may be NULL */
    float *shares;               /* each matrix's share of the one, and then of the other */
    Index matrices, rows, channels, group, value_bytes;
    float epsilon;
    bool rectifies, is_fixed; /* it is fixed if its statistics do not follow from its inputs */
    Index columns, width;     /* of a strip, and of its lines */
    Index rows_at_once;
    float *memory;
    _Atomic Index next_task;
} Norm;

typedef struct {
    float *levels;
    Index width, done, power;
} Cascade;

enum { STRIP_LINES = 7, NORM_LINES = STRIP_LINES + 3 * LEVELS };

static Cascade cascade_of(float *levels, Index width, Index terms) {
    memset(levels, 0, 4 * LEVELS * width);
    Index digits = terms < 2 ? 0 : 64 - __builtin_clzll(terms - 1);
    return (Cascade){levels, width, 0, most(4, digits / LEVELS)};
}

static Index left_in_run(const Cascade *cascade) {
    return ((Index)1 << cascade->power) - (cascade->done & (((Index)1 << cascade->power) - 1));
}

/* Notes that so many terms have been added to the first level, and passes on each finished run. */
static void count_terms(const Path *path, Cascade *cascade, Index terms) {
    cascade->done += terms;
    float *line = cascade->levels;
    for (int level = 1; level < LEVELS; level++, line += cascade->width) {
        if (cascade->done & (((Index)1 << level * cascade->power) - 1))
            return;
        path->carry(line + cascade->width, line, cascade->width);
    }
}

static float *total_of(const Path *path, Cascade *cascade) {
    for (int level = 1; level < LEVELS; level++)
        path->carry(cascade->levels, cascade->levels + level * cascade->width, cascade->width);
    return cascade->levels;
}

/* Leaves each column's totals in the strip's `sums` and `products`, if the sweep has them. */
static void add_columns(const Norm *norm, Sweep sweep, Strip *strip, float *levels) {
    const Path *path = norm->path;
    Index width = norm->width, rows = norm->rows, piece_rows = most(1, PIECE_VALUES / strip->step);
    Cascade sums = cascade_of(levels, width, rows);
    Cascade pieces = cascade_of(levels + LEVELS * width, width, parts(rows, piece_rows));
    strip->sums = levels, strip->products = levels + 2 * LEVELS * width;
    for (Index row = 0; row < rows;) {
        Index end = least(row + piece_rows, rows);
        Cascade products = cascade_of(strip->products, width, end - row);
        for (Index count; row < end; row += count) {
            count = least(end - row, least(left_in_run(&sums), left_in_run(&products)));
            path->sweep(sweep, strip, row, row + count);
            if (sweep != SQUARES)
                count_terms(path, &sums, count);
            if (sweep != VALUES)
                count_terms(path, &products, count);
        }
        path->carry(pieces.levels, total_of(path, &products), width);
        count_terms(path, &pieces, 1);
    }
    strip->sums = total_of(path, &sums), strip->products = total_of(path, &pieces);
}

static float sum_of(const float *values, Index count) {
    float sum = 0;
    for (Index i = 0; i < count; i++)
        sum += values[i];
    return sum;
}

/* Gives each column the mean of its group, and what turns a centred value into the output. */
static void spread_statistics(const Norm *norm, Strip *strip, Index channel, Index group) {
    for (Index column = 0; column < strip->columns; group++)
        for (Index end = column + norm->group; column < end; column++, channel++) {
            strip->mean[column] = norm->mean[group];
            strip->gain[column] = norm->scale[group] * (norm->weight ? norm->weight[channel] : 1);
            strip->shift[column] = norm->bias ? norm->bias[channel] : -0.0f; /* keeps any sign */
        }
}

/* The strip begins with this `channel` of its matrix, and with this `group` of all matrices. */
static void norm_forward(const Norm *norm, Strip *strip, float *levels, Index channel,
                         Index group) {
    Index size = norm->group, groups = strip->columns / size;
    float count = norm->rows * size;
    add_columns(norm, VALUES, strip, levels);
    for (Index g = 0; g < groups; g++) {
        norm->mean[group + g] = sum_of(strip->sums + g * size, size) / count;
        norm->scale[group + g] = 1;
    }
    spread_statistics(norm, strip, channel, group);
    add_columns(norm, SQUARES, strip, levels);
    for (Index g = 0; g < groups; g++) {
        norm->variance[group + g] = sum_of(strip->products + g * size, size) / count;
        norm->scale[group + g] = 1 / __builtin_sqrtf(norm->variance[group + g] + norm->epsilon);
    }
    spread_statistics(norm, strip, channel, group);
    norm->path->sweep(OUTPUTS, strip, 0, norm->rows);
}

static void norm_backward(const Norm *norm, Strip *strip, float *levels, Index channel,
                          Index group) {
    Index size = norm->group;
    float count = norm->rows * size;
    spread_statistics(norm, strip, channel, group);
    add_columns(norm, PULLS, strip, levels);
    float *of_weight = norm->shares + group * size;
    float *of_bias = of_weight + norm->matrices * norm->channels;
    for (Index first = 0; first < strip->columns; first += size, group++) {
        float scale = norm->scale[group], along = 0, alike = 0;
        for (Index i = first; i < first + size; i++) {
            of_weight[i] = strip->products[i] * scale, of_bias[i] = strip->sums[i];
            /* A weight that a whole group shares is applied last. */
            strip->pull[i] = size > 1 && norm->weight ? norm->weight[channel + i] : 1;
            strip->outer[i] = size > 1 ? scale : strip->gain[i];
            along += strip->pull[i] * of_weight[i], alike += strip->pull[i] * of_bias[i];
        }
        for (Index i = first; i < first + size; i++) {
            strip->slope[i] = norm->is_fixed ? 0 : along * scale / -count;
            strip->offset[i] = norm->is_fixed ? 0 : alike / count;
        }
    }
    if (norm->made)
        norm->path->sweep(GRADIENTS, strip, 0, norm->rows);
}

static void norm_tasks(int64_t thread, int64_t end_thread, void *shared) {
    Norm *norm = shared;
    Index width = norm->width, strips = parts(norm->channels, norm->columns);
    float *lines = norm->memory + thread * NORM_LINES * width;
    float *levels = lines + STRIP_LINES * width;
    memset(lines, 0, 4 * NORM_LINES * width);
    for (Index task; (task = norm->next_task++) < norm->matrices * strips;) {
        Index matrix = task / strips, channel = task % strips * norm->columns;
        Index start = (matrix * norm->rows * norm->channels + channel) * norm->value_bytes;
        Strip strip = {
            .inputs = norm->inputs + start,
            .pulled = norm->pulled ? norm->pulled + start : NULL,
            .made = norm->made ? norm->made + start : NULL,
            .step = norm->channels,
            .columns = least(norm->columns, norm->channels - channel),
            .rows_at_once = norm->rows_at_once,
            .is_narrow = norm->value_bytes == 2,
            .rectifies = norm->rectifies,
            .mean = lines,
            .gain = lines + width,
            .shift = lines + 2 * width,
            .slope = lines + 3 * width,
            .pull = lines + 4 * width,
            .offset = lines + 5 * width,
            .outer = lines + 6 * width,
        };
        Index group = (matrix * norm->channels + channel) / norm->group;
        (norm->pulled ? norm_backward : norm_forward)(norm, &strip, levels, channel, group);
    }
}

static void add_matrices(const Norm *norm, float *total, const float *shares) {
    for (Index matrix = 0; total && matrix < norm->matrices; matrix++, shares += norm->channels)
        for (Index channel = 0; channel < norm->channels; channel++)
            total[channel] = matrix ? total[channel] + shares[channel] : shares[channel];
}

/* Returns false if memory is short. Threads share a matrix only if there are too few of those. */
static bool normalise(Norm *norm, Index threads) {
    threads = least(threads, 1 + norm->matrices * norm->rows * norm->channels / VALUES_A_THREAD);
    Index unit = norm->group * LINE_COLUMNS / common_divisor(norm->group, LINE_COLUMNS);
    Index strips = parts(threads, norm->matrices);
    norm->columns = least(norm->channels, rounded(parts(norm->channels, strips), unit));
    norm->width = rounded(norm->columns, 16);
    /* Several rows at once halve the time in the cache, but double it for wide rows in memory. */
    Index row_bytes = norm->channels * norm->value_bytes;
    norm->rows_at_once = row_bytes < 128 || norm->rows * row_bytes <= CACHED_BYTES ? 16 : 1;
    Index lines = threads * NORM_LINES * norm->width, shares = norm->matrices * norm->channels;
    if (!(norm->memory = aligned_alloc(64, rounded(4 * (lines + 2 * shares), 64))))
        return false;
    norm->shares = norm->memory + lines;
    bool is_done = run(norm_tasks, threads, norm);
    if (is_done && norm->pulled) {
        add_matrices(norm, norm->of_weight, norm->shares);
        add_matrices(norm, norm->of_bias, norm->shares + shares);
    }
    free(norm->memory);
    return is_done;
}
