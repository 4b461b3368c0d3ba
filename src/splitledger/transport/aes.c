/* Lends OpenSSL 3.0 the AES-128-GCM of Intel's IPsec library, as a *provider*: see provider(7).
 *
 * OpenSSL uses a processor's wide AES instructions only from 3.1, and Debian 12 has 3.0. Nothing is
 * computed here. Keys, nonces and records stay OpenSSL's, and each call of its cipher interface is
 * passed to the one that matches it. What goes on the wire is the same with this file or without.
 */

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <stdlib.h>
#include <string.h>

enum { KEY_BYTES = 16, NONCE_BYTES = 12, TAG_BYTES = 16, MOST_HEADER_BYTES = 16 };

/* A record needs a nonce of its own, and may have a header only before its text. */
enum stage { NO_NONCE, HEADER, TEXT };

typedef struct {
    struct gcm_key_data key;
    struct gcm_context_data record;
    IMB_MGR *manager; /* for GCM only a table of functions, so threads may share it */
    unsigned char nonce[NONCE_BYTES], header[MOST_HEADER_BYTES], tag[TAG_BYTES];
    size_t header_bytes;
    enum stage stage;
    int encrypts, has_key, has_tag;
} Cipher;

static void *new_cipher(void *manager) {
    Cipher *self = aligned_alloc(_Alignof(Cipher), sizeof *self);
    if (self)
        *self = (Cipher){.manager = manager};
    return self;
}

static void free_cipher(Cipher *self) {
    if (self)
        OPENSSL_cleanse(self, sizeof *self);
    free(self);
}

static int has_size(const OSSL_PARAM *all, const char *name, size_t expected) {
    const OSSL_PARAM *given = OSSL_PARAM_locate_const(all, name);
    size_t size;
    return !given || (OSSL_PARAM_get_size_t(given, &size) && size == expected);
}

static int tell_size(OSSL_PARAM *all, const char *name, size_t size) {
    OSSL_PARAM *asked = OSSL_PARAM_locate(all, name);
    return !asked || OSSL_PARAM_set_size_t(asked, size);
}

static int set_state(Cipher *self, const OSSL_PARAM *all) {
    const OSSL_PARAM *tag = OSSL_PARAM_locate_const(all, OSSL_CIPHER_PARAM_AEAD_TAG);
    if (tag) {
        if (self->encrypts || !tag->data || tag->data_size != TAG_BYTES)
            return 0;
        memcpy(self->tag, tag->data, TAG_BYTES);
        self->has_tag = 1;
    }
    return has_size(all, OSSL_CIPHER_PARAM_IVLEN, NONCE_BYTES);
}

static int get_state(Cipher *self, OSSL_PARAM *all) {
    OSSL_PARAM *tag = OSSL_PARAM_locate(all, OSSL_CIPHER_PARAM_AEAD_TAG);
    if (tag)
        return self->encrypts && self->has_tag &&
               OSSL_PARAM_set_octet_string(tag, self->tag, TAG_BYTES);
    return tell_size(all, OSSL_CIPHER_PARAM_KEYLEN, KEY_BYTES) &&
           tell_size(all, OSSL_CIPHER_PARAM_IVLEN, NONCE_BYTES);
}

static int describe(OSSL_PARAM *all) {
    return tell_size(all, OSSL_CIPHER_PARAM_KEYLEN, KEY_BYTES) &&
           tell_size(all, OSSL_CIPHER_PARAM_IVLEN, NONCE_BYTES) &&
           tell_size(all, OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
           tell_size(all, OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) &&
           tell_size(all, OSSL_CIPHER_PARAM_AEAD, 1) &&
           tell_size(all, OSSL_CIPHER_PARAM_CUSTOM_IV, 1);
}

static int begin(Cipher *self, int encrypts, const unsigned char *key, size_t key_bytes,
                 const unsigned char *nonce, size_t nonce_bytes, const OSSL_PARAM *all) {
    if ((key && key_bytes != KEY_BYTES) || (nonce && nonce_bytes != NONCE_BYTES))
        return 0;
    if (key) {
        IMB_AES128_GCM_PRE(self->manager, key, &self->key);
        self->has_key = 1;
    }
    if (nonce)
        memcpy(self->nonce, nonce, NONCE_BYTES);
    self->stage = nonce && self->has_key ? HEADER : NO_NONCE;
    self->encrypts = encrypts;
    self->header_bytes = self->has_tag = 0;
    return set_state(self, all);
}

static int begin_encrypting(Cipher *self, const unsigned char *key, size_t key_bytes,
                            const unsigned char *nonce, size_t nonce_bytes, const OSSL_PARAM *all) {
    return begin(self, 1, key, key_bytes, nonce, nonce_bytes, all);
}

static int begin_decrypting(Cipher *self, const unsigned char *key, size_t key_bytes,
                            const unsigned char *nonce, size_t nonce_bytes, const OSSL_PARAM *all) {
    return begin(self, 0, key, key_bytes, nonce, nonce_bytes, all);
}

/* With nowhere to write to, `from` is of the record's header. */
static int update(Cipher *self, unsigned char *into, size_t *written, size_t room,
                  const unsigned char *from, size_t size) {
    *written = size;
    if (!into) {
        if (self->stage != HEADER || size > MOST_HEADER_BYTES - self->header_bytes)
            return 0;
        memcpy(self->header + self->header_bytes, from, size);
        self->header_bytes += size;
        return 1;
    }
    if (self->stage == NO_NONCE || room < size)
        return 0;
    if (self->stage == HEADER)
        IMB_AES128_GCM_INIT(self->manager, &self->key, &self->record, self->nonce, self->header,
                            self->header_bytes);
    self->stage = TEXT;
    if (self->encrypts)
        IMB_AES128_GCM_ENC_UPDATE(self->manager, &self->key, &self->record, into, from, size);
    else
        IMB_AES128_GCM_DEC_UPDATE(self->manager, &self->key, &self->record, into, from, size);
    return 1;
}

static int finish(Cipher *self, unsigned char *into, size_t *written, size_t room) {
    unsigned char tag[TAG_BYTES];
    if (self->stage != TEXT) /* no record of TLS 1.3 is empty */
        return 0;
    self->stage = NO_NONCE;
    *written = 0;
    if (self->encrypts) {
        IMB_AES128_GCM_ENC_FINALIZE(self->manager, &self->key, &self->record, self->tag, TAG_BYTES);
        return self->has_tag = 1;
    }
    IMB_AES128_GCM_DEC_FINALIZE(self->manager, &self->key, &self->record, tag, TAG_BYTES);
    return self->has_tag && CRYPTO_memcmp(tag, self->tag, TAG_BYTES) == 0;
}

typedef void (*Function)(void);

static const OSSL_DISPATCH cipher[] = {
    {OSSL_FUNC_CIPHER_NEWCTX, (Function)new_cipher},
    {OSSL_FUNC_CIPHER_FREECTX, (Function)free_cipher},
    {OSSL_FUNC_CIPHER_ENCRYPT_INIT, (Function)begin_encrypting},
    {OSSL_FUNC_CIPHER_DECRYPT_INIT, (Function)begin_decrypting},
    {OSSL_FUNC_CIPHER_UPDATE, (Function)update},
    {OSSL_FUNC_CIPHER_FINAL, (Function)finish},
    {OSSL_FUNC_CIPHER_GET_PARAMS, (Function)describe},
    {OSSL_FUNC_CIPHER_GET_CTX_PARAMS, (Function)get_state},
    {OSSL_FUNC_CIPHER_SET_CTX_PARAMS, (Function)set_state},
    {0},
};
static const OSSL_ALGORITHM ciphers[] = {
    {"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=splitledger", cipher},
    {0},
};

static const OSSL_ALGORITHM *offer(void *manager, int operation, int *must_not_cache) {
    *must_not_cache = 0;
    return operation == OSSL_OP_CIPHER ? ciphers : NULL;
}

static const OSSL_DISPATCH provider[] = {
    {OSSL_FUNC_PROVIDER_QUERY_OPERATION, (Function)offer},
    {OSSL_FUNC_PROVIDER_TEARDOWN, (Function)free_mb_mgr},
    {0},
};

/* It declines wherever it would gain nothing. */
int OSSL_provider_init(const OSSL_CORE_HANDLE *core, const OSSL_DISPATCH *given,
                       const OSSL_DISPATCH **offered, void **manager) {
    if (OPENSSL_version_major() != 3 || OPENSSL_version_minor() != 0 ||
        !__builtin_cpu_supports("vaes") || !__builtin_cpu_supports("avx512f") ||
        !(*manager = alloc_mb_mgr(0)))
        return 0;
    init_mb_mgr_auto(*manager, NULL);
    *offered = provider;
    return imb_get_errno(*manager) == 0;
}
