// Package objectstore gives a host encrypted, verified and paced access to the cluster's bucket.
//
// A Bucket moves bytes and is not trusted. A Store encrypts what it puts, and returns either the
// bytes that were put under the requested name or an error. It cannot tell an older version of an
// overwritten object from the latest, so data that must be current gets a name that is never reused,
// or is written with PutVerifiedIf.
//
// Each cluster writes below a directory of the bucket that its data key determines. The key and the
// bucket's credentials are a cluster setting, encrypted under a key that Raft stores do not hold.
//
// An object is a sequence of segments. Each has segmentBytes of plaintext, except the last, which
// may have fewer. Segments repeat the header so that one ranged request suffices for any read:
//
//	version (1) | is last (1) | salt (16) | AES-256-GCM ciphertext | tag (16)
//
// The salt is random for each put. The object's key is HKDF-SHA256 of the data key, the salt and the
// name. The nonce is the segment's index, and the header is the additional data.
package objectstore
