/* The two computations that make all three passes of a convolution, and their division among
 * threads.
 *
 * `convolve` makes the outputs, and with the filters transposed the inputs' gradient. A result
 * starts from its bias, and takes one fused multiply-add for each tap and, within a tap, for each
 * channel.
 *
 * `correlate` makes the weights' gradient. A result takes one fused multiply-add for each pixel.
 * Few weights with many pixels would leave threads idle, and such long chains would lose precision.
 * So the boxes are dealt into shares, each of which is one chain, and the shares are added in
 * order. The number of shares follows from the shapes alone.
 *
 * A thread always takes whole chains, so the number of threads changes no bit. Nor does it change
 * one to stop after some boxes, and to go on with the same chains in a later call. */

enum { MOST_SHARES = 64, SHARED_VALUES = 1 << 19, WIDEST = 32 };        /* these decide bits */
enum { PACKED_VALUES = 40 << 10, TILE_ROWS = 320, TILE_COLUMNS = 256 }; /* these only suit caches */
enum { NARROW_TILE_VALUES = 16 << 10 }; /* likewise: more rows spare a sweep over the source */
enum { FASTEST_PACE_BYTES = 128 }; /* beyond this, the pixels lie too thinly, as along an edge */
enum { FEW_CHANNELS = 4, MOST_LISTED = 256, LISTED_BLOCKS = 8 }; /* these change no bit either */
enum { TERMS_A_THREAD = 1 << 20 }; /* fewer are done before another thread has woken */

typedef void Worker(int64_t first, int64_t end, void *work);
static int32_t (*parallel_for)(int64_t first, int64_t end, int64_t grain, Worker *, void *work);

/* What `correlate` keeps between the calls in which it works through one batch. */
typedef struct {
    float *tiles;
    Index values, boxes, studies; /* in those tiles, and what has gone into them */
} Sums;

typedef struct {
    Layer layer;
    const Path *path;
    Matrix weights; /* a row for each channel of the source; a filter's taps lie side by side */
    float *bias;    /* or NULL */
    const float *rectified; /* what a ReLU after the layer gives, laid out as the target; or NULL */
    Index threads, own_bytes;
    char *memory;          /* `own_bytes` for each thread, and then `tiles` if `sums` is NULL */
    float *tiles;          /* of all shares; or NULL if a thread has one at a time */
    Sums *sums;            /* or NULL, if one call takes the whole batch */
    Index studies;         /* that have come so far, if there are `sums` */
    Index first_box, end_box;
    Index columns, groups; /* the target's channels are taken in groups of so many columns */
    Index depth, ranges;   /* `correlate` takes the source's channels in ranges of this depth */
    Index shares, tile_values;
    _Atomic Index next_task;
} Work;

static bool run(Worker *worker, Index threads, void *work) {
    if (threads > 1)
        return parallel_for(0, threads, 1, worker, work) == 0;
    worker(0, 1, work);
    return true;
}

static Index piece_bytes(const Layer *layer) {
    return rounded(sizeof(Piece) + 2 * layer->taps * sizeof(Index), 64);
}

static bool allocate(Work *work, Index own_values, Index shared_values) {
    work->own_bytes = piece_bytes(&work->layer) + rounded(4 * own_values, 64);
    work->memory =
        aligned_alloc(64, work->threads * work->own_bytes + rounded(4 * shared_values, 64));
    return work->memory;
}

/* Returns a thread's piece, and sets `values` to the rest of its memory. */
static Piece *own_memory(const Work *work, Index thread, float **values) {
    Piece *piece = (Piece *)(work->memory + thread * work->own_bytes);
    piece->tap_sources = (Index *)(piece + 1);
    piece->tap_numbers = piece->tap_sources + work->layer.taps;
    *values = (float *)((char *)piece + piece_bytes(&work->layer));
    return piece;
}

static void limit_threads(Work *work) {
    const Layer *layer = &work->layer;
    double terms =
        (double)layer->taps * layer->source.channels * rounded(layer->target.channels, WIDEST);
    terms *= values_in(&layer->target) / layer->target.channels;
    if (terms < (double)work->threads * TERMS_A_THREAD)
        work->threads = 1 + (Index)(terms / TERMS_A_THREAD);
}

/* Copies between filters and a table that has a line of `width` for each tap and each channel. */
static void copy_filters(Matrix filters, float *table, Index width, Index taps, Index depth,
                         Index columns, bool into_table) {
    for (Index channel = 0; channel < (taps == 1 ? 1 : depth); channel++) {
        Matrix own = {filters.values + channel * filters.down, taps == 1 ? filters.down : 1,
                      filters.across};
        Matrix lines = {table + channel * width, taps == 1 ? width : depth * width, 1};
        copy_matrix(into_table ? lines : own, into_table ? own : lines, taps == 1 ? depth : taps,
                    columns);
    }
}

/* Lays some columns' weights out as panels. A panel's last line has the biases. */
static void pack_weights(const Work *work, float *panel, Index first, Index end) {
    Index width = work->path->width, taps = work->layer.taps, depth = work->layer.source.channels;
    for (Index column = first; column < end; column += width, panel += (taps * depth + 1) * width) {
        Index columns = least(width, end - column), cleared = columns < width ? 0 : taps * depth;
        Matrix filters = work->weights;
        filters.values += column * filters.across;
        memset(panel + cleared * width, 0, 4 * (taps * depth + 1 - cleared) * width);
        copy_filters(filters, panel, width, taps, depth, columns, true);
        if (work->bias)
            copy_line(panel + taps * depth * width, work->bias + column, columns);
    }
}

/* Turns a piece's taps into spans, joining those that follow each other in source and panel alike.
 */
static void join_taps(Piece *piece, Index depth, Block *block) {
    Index *places = piece->tap_sources, *lines = piece->tap_numbers, joined = piece->taps;
    for (Index tap = 1; tap < piece->taps && joined > 1; tap++)
        if (places[tap] != places[tap - 1] + depth || lines[tap] != lines[tap - 1] + 1)
            joined = common_divisor(tap, joined);
    block->count = 0, block->length = joined * depth, block->places = places, block->lines = lines;
    for (Index tap = 0; tap < piece->taps; tap += joined, block->count++)
        places[block->count] = places[tap], lines[block->count] = lines[tap] * depth;
}

/* Spells the spans out term by term, if they are few. */
static bool list_terms(Block *block, Index width, Term *terms) {
    if (!block->count || block->count * block->length > MOST_LISTED)
        return false;
    block->terms = terms;
    for (Index span = 0; span < block->count; span++)
        for (Index i = 0; i < block->length; i++)
            *terms++ = (Term){block->places[span] + i, (block->lines[span] + i) * width};
    return true;
}

/* Returns how many rows the next block takes. The last two share theirs, as a thin block is slow.
 */
static Index next_rows(const Path *path, Index left) {
    return left >= 2 * path->rows ? path->rows : left > path->rows ? left / 2 : left;
}

/* Has the next `terms` fetch so many values from memory, evenly. A processor sees no pattern in the
 * order in which taps read them. To prefetch an address outside a tensor does no harm. */
static void fetch_ahead(Block *block, const float *values, Index first, Index count, Index terms) {
    Index pace = parts(4 * count, most(1, terms));
    block->pace = 0 < pace && pace <= FASTEST_PACE_BYTES ? pace : 0;
    block->ahead = block->pace ? (uintptr_t)values + 4 * first : (uintptr_t)block;
}

/* Computes some columns of a piece, which `done` pixels have come before. */
static void convolve_piece(const Work *work, Piece *piece, const float *panels, Index first,
                           Index end, Index done) {
    const Layer *layer = &work->layer;
    Index width = work->path->width, lines = layer->taps * layer->source.channels;
    Block block = {.source = layer->source.values, .rectifies = work->rectified};
    join_taps(piece, layer->source.channels, &block);
    Index reach = block.count ? most(0, block.places[block.count - 1]) + block.length : 0;
    Index blocks = parts(piece->pixels, work->path->rows) * parts(end - first, width);
    Index terms = blocks * block.count * block.length, channels = layer->target.channels;
    if (work->groups == 1 && values_in(&layer->target) > 4 * values_in(&layer->source))
        fetch_ahead(&block, layer->target.values, (done + BOX_PIXELS) * channels,
                    piece->pixels * channels, terms);
    else
        fetch_ahead(&block, block.source, piece->sources[0] + 2 * reach + MOST_ROWS * block.length,
                    piece->sources[piece->pixels - 1] - piece->sources[0] + reach, terms);
    Term listed[MOST_LISTED];
    bool is_listed = layer->source.channels <= FEW_CHANNELS && list_terms(&block, width, listed);
    for (Index pixel = 0; pixel < piece->pixels; pixel += block.rows) {
        Index left = piece->pixels - pixel, rows = work->path->rows;
        is_listed &= left >= rows;
        block.rows =
            is_listed ? least(left / rows, LISTED_BLOCKS) * rows : next_rows(work->path, left);
        block.source_rows = piece->sources + pixel, block.target_rows = piece->targets + pixel;
        block.panel = panels;
        for (Index column = first; column < end;
             column += width, block.panel = block.start + width) {
            block.columns = least(width, end - column);
            block.start = block.panel + lines * width;
            block.target = layer->target.values + column;
            (is_listed ? work->path->listed_chains : work->path->whole_chains)(&block);
        }
    }
}

/* A thread's tasks follow each other, so that it seldom has to pack other weights. */
static void convolve_tasks(int64_t thread, int64_t end_thread, void *shared) {
    const Work *work = shared;
    const Layer *layer = &work->layer;
    float *panels;
    Piece *piece = own_memory(work, thread, &panels);
    Index tasks = work->groups * layer->boxes, packed = -1;
    for (Index task = tasks * thread / work->threads; task < tasks * end_thread / work->threads;
         task++) {
        Index first = task / layer->boxes * work->columns;
        Index end = least(first + work->columns, layer->target.channels);
        if (packed != first)
            pack_weights(work, panels, packed = first, end);
        Index box = task % layer->boxes;
        Index done = values_in(&layer->target) / layer->target.channels / layer->boxes * box;
        for (open_box(layer, box, piece); next_piece(layer, piece); done += piece->pixels)
            convolve_piece(work, piece, panels, first, end, done);
    }
}

static bool convolve(Work *work) {
    const Layer *layer = &work->layer;
    Index width = work->path->width, lines = layer->taps * layer->source.channels + 1;
    Index panels = parts(layer->target.channels, width);
    Index groups = parts(panels, most(1, PACKED_VALUES / (lines * width)));
    if (work->threads > 1)
        groups = most(groups, parts(8 * work->threads, layer->boxes));
    work->columns = parts(panels, groups) * width;
    work->groups = parts(layer->target.channels, work->columns);
    return allocate(work, lines * work->columns, 0) && run(convolve_tasks, work->threads, work);
}

/* Some of the weights' gradient: a line for each tap and channel, and a last one for the biases. */
typedef struct {
    float *sums;
    Index channel, depth, column, columns;
} Tile;

static Tile tile_at(const Work *work, Index number, Index share, float *own) {
    Index channel = number % work->ranges * work->depth,
          column = number / work->ranges * work->columns;
    float *sums =
        work->tiles ? work->tiles + (number * work->shares + share) * work->tile_values : own;
    return (Tile){sums, channel, least(work->depth, work->layer.source.channels - channel), column,
                  least(work->columns, work->layer.target.channels - column)};
}

static void store_tile(const Work *work, Tile tile) {
    Index taps = work->layer.taps;
    Matrix filters = work->weights;
    filters.values += tile.channel * filters.down + tile.column * filters.across;
    copy_filters(filters, tile.sums, work->columns, taps, tile.depth, tile.columns, false);
    if (work->bias && tile.channel == 0)
        copy_line(work->bias + tile.column, tile.sums + taps * tile.depth * work->columns,
                  tile.columns);
}

static Index strip_rows[MOST_ROWS], strip_places[PANEL_PIXELS];

static void number_strips(void) {
    for (Index row = 0; row < MOST_ROWS; row++)
        strip_rows[row] = row;
    for (Index k = 0; k < PANEL_PIXELS; k++)
        strip_places[k] = k * MOST_ROWS;
}

/* Moves a block's factors into a strip. Pixels that lie far apart evict each other from the cache.
 */
static void gather_strip(Block *block, float *restrict strip) {
    const Index *places = block->places, count = block->count;
    const float *from = block->source + block->source_rows[0];
    for (Index k = 0; k < count; k++)
        memcpy(strip + k * MOST_ROWS, from + places[k], 4 * MOST_ROWS);
    block->source = strip, block->source_rows = strip_rows, block->places = strip_places;
}

static void correlate_pixels(const Work *work, const Piece *piece, Index first, Index count,
                             Tile tile, float *panels) {
    const Layer *layer = &work->layer;
    const Path *path = work->path;
    float *totals = tile.sums + layer->taps * tile.depth * work->columns;
    path->gather_lines(panels, layer->target.values + tile.column,
                       work->rectified ? work->rectified + tile.column : NULL,
                       piece->targets + first, count, tile.columns,
                       work->bias && tile.channel == 0 ? totals : NULL);
    _Alignas(64) float strip[PANEL_PIXELS * MOST_ROWS];
    Index sources[MOST_ROWS], targets[MOST_ROWS], tap = 0, channel = 0;
    Block block = {.target_rows = targets, .count = count};
    const Index *source = piece->sources + first, *target = piece->targets + first;
    Index read = source[count - 1] - source[0], gathered = target[count - 1] - target[0];
    Index reach = piece->taps ? most(0, piece->tap_sources[piece->taps - 1]) : 0;
    Index terms =
        count * parts(piece->taps * tile.depth, path->rows) * parts(tile.columns, path->width);
    Index gates_after = work->rectified && read <= gathered ? piece->taps * tile.depth / 2 : 0;
    terms /= gates_after ? 2 : 1; /* the later half of the rows fetches the ReLU's output */
    if (read > gathered)
        fetch_ahead(&block, layer->source.values, source[count - 1] + reach, read + reach, terms);
    else
        fetch_ahead(&block, layer->target.values, target[count - 1], gathered, terms);
    for (Index left = piece->taps * tile.depth; left; left -= block.rows) {
        if (left <= gates_after)
            fetch_ahead(&block, work->rectified, target[count - 1], gathered, terms),
                gates_after = 0;
        bool lie_together = channel + MOST_ROWS <= tile.depth;
        block.rows = next_rows(path, left);
        for (Index row = 0; row < block.rows; row++) {
            sources[row] = piece->tap_sources[tap] + tile.channel + channel;
            targets[row] = (piece->tap_numbers[tap] * tile.depth + channel) * work->columns;
            if (++channel == tile.depth)
                channel = 0, tap++;
        }
        block.source = layer->source.values, block.source_rows = sources;
        block.places = piece->sources + first;
        if (lie_together && tile.columns > 2 * path->width)
            gather_strip(&block, strip);
        for (Index column = 0; column < tile.columns; column += path->width) {
            block.columns = least(path->width, tile.columns - column);
            block.panel = panels + column * PANEL_LINES, block.target = tile.sums + column;
            path->continue_chains(&block);
        }
    }
}

static void correlate_tasks(int64_t thread, int64_t end_thread, void *shared) {
    Work *work = shared;
    const Layer *layer = &work->layer;
    float *panels;
    Piece *piece = own_memory(work, thread, &panels);
    Index tiles = work->groups * work->ranges;
    for (Index task; (task = work->next_task++) < tiles * work->shares;) {
        Index share = task / tiles, box = layer->boxes * share / work->shares;
        Index end = least(layer->boxes * (share + 1) / work->shares, work->end_box);
        Tile tile = tile_at(work, task % tiles, share, panels + PANEL_LINES * work->columns);
        if (work->first_box <= box && box < end)
            memset(tile.sums, 0, 4 * work->tile_values);
        for (box = most(box, work->first_box); box < end; box++)
            for (open_box(layer, box, piece); next_piece(layer, piece);) {
                Index count = parts(piece->pixels, parts(piece->pixels, PANEL_PIXELS));
                for (Index first = 0; first < piece->pixels; first += count)
                    correlate_pixels(work, piece, first, least(count, piece->pixels - first), tile,
                                     panels);
            }
        if (!work->tiles)
            store_tile(work, tile);
    }
}

static void add_shares(int64_t thread, int64_t end_thread, void *shared) {
    const Work *work = shared;
    Index tiles = work->groups * work->ranges, values = work->tile_values;
    for (Index number = tiles * thread / work->threads; number < tiles * end_thread / work->threads;
         number++) {
        Tile tile = tile_at(work, number, 0, NULL);
        for (Index share = 1; share < work->shares; share++)
            for (Index i = 0; i < values; i++)
                tile.sums[i] += tile.sums[share * values + i];
        store_tile(work, tile);
    }
}

/* Adds the boxes whose studies have all come. The call that adds the last stores the results. */
static bool correlate_further(Work *work, Index own_values, Index values) {
    const Layer *layer = &work->layer;
    Sums *sums = work->sums;
    if (!sums->tiles)
        sums->tiles = aligned_alloc(64, rounded(4 * (sums->values = values), 64));
    if (!(work->tiles = sums->tiles) || sums->values != values || !allocate(work, own_values, 0))
        return false;
    Index studies = layer->target.size[0], bands = layer->bands[0];
    Index end_band = ((least(work->studies, studies) + 1) * bands - 1) / studies;
    work->first_box = sums->boxes, work->end_box = end_band * (layer->boxes / bands);
    if (work->end_box <= work->first_box)
        return true;
    sums->boxes = work->end_box, sums->studies = studies * end_band / bands;
    return run(correlate_tasks, work->threads, work) &&
           (end_band < bands || run(add_shares, work->threads, work));
}

static bool correlate(Work *work) {
    const Layer *layer = &work->layer;
    Index depth = layer->source.channels, columns = layer->target.channels,
          lines = layer->taps * depth;
    work->shares = most(1, least(least(layer->boxes, MOST_SHARES),
                                 SHARED_VALUES / (lines * rounded(columns, WIDEST))));
    work->columns = rounded(parts(columns, parts(columns, TILE_COLUMNS)), work->path->width);
    work->groups = parts(columns, work->columns);
    Index ranges = parts(lines, most(TILE_ROWS, NARROW_TILE_VALUES / work->columns));
    if (work->threads > 1)
        ranges = most(ranges, parts(4 * work->threads, work->groups * work->shares));
    work->depth = least(depth, rounded(parts(depth, ranges), 16));
    work->ranges = parts(depth, work->depth);
    work->tile_values = (layer->taps * work->depth + 1) * work->columns;
    Index panels = PANEL_LINES * work->columns, tiles = work->groups * work->ranges * work->shares;
    if (work->sums)
        return correlate_further(work, panels, tiles * work->tile_values);
    work->end_box = layer->boxes;
    if (work->shares == 1)
        return allocate(work, panels + work->tile_values, 0) &&
               run(correlate_tasks, work->threads, work);
    if (!allocate(work, panels, tiles * work->tile_values))
        return false;
    work->tiles = (float *)(work->memory + work->threads * work->own_bytes);
    return run(correlate_tasks, work->threads, work) && run(add_shares, work->threads, work);
}

/* Does one layer's work from start to end. Returns false if memory is short. */
static bool complete(Work work, bool (*compute)(Work *)) {
    limit_threads(&work);
    bool is_done = compute(&work);
    free(work.memory);
    return is_done;
}

/* The same work on each of many matrices. A thread takes whole matrices. */
typedef struct {
    Work first;
    bool (*compute)(Work *);
    Index count, source_step, target_step, weights_step;
    _Atomic Index next, done;
} Stack;

static void stack_tasks(int64_t thread, int64_t end_thread, void *shared) {
    Stack *stack = shared;
    for (Index i; (i = stack->next++) < stack->count;) {
        Work work = stack->first;
        work.threads = 1;
        work.layer.source.values += i * stack->source_step;
        work.layer.target.values += i * stack->target_step;
        work.weights.values += i * stack->weights_step;
        stack->done += complete(work, stack->compute);
    }
}

static bool complete_stack(Stack *stack) {
    bool is_done = divide(&stack->first.layer);
    if (is_done && stack->count == 1)
        is_done = complete(stack->first, stack->compute);
    else if (is_done)
        is_done = run(stack_tasks, least(stack->first.threads, stack->count), stack) &&
                  stack->done == stack->count;
    free_runs(&stack->first.layer);
    return is_done;
}

/* Matrices that lie one after another, and are each to be transposed. */
typedef struct {
    float *from, *to;
    Index matrices, rows, columns, threads;
} Transposition;
enum { SQUARE = 32 };

static void transpose_tasks(int64_t thread, int64_t end_thread, void *shared) {
    const Transposition *work = shared;
    Index rows = work->rows, columns = work->columns, across = parts(columns, SQUARE);
    Index down = parts(rows, SQUARE), tasks = work->matrices * down * across;
    for (Index task = tasks * thread / work->threads; task < tasks * end_thread / work->threads;
         task++) {
        Index matrix = task / across / down * rows * columns;
        Index row = task / across % down * SQUARE, column = task % across * SQUARE;
        copy_matrix((Matrix){work->to + matrix + column * rows + row, 1, rows},
                    (Matrix){work->from + matrix + row * columns + column, columns, 1},
                    least(SQUARE, rows - row), least(SQUARE, columns - column));
    }
}
