package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"

	"evac/api/client"
)

// Role is the permission level of a bearer token.
type Role uint8

// The values are part of the token format.
const (
	RoleAdmin Role = iota + 1
	RoleReadOnly
)

func (r Role) String() string {
	switch r {
	case RoleAdmin:
		return "admin"
	case RoleReadOnly:
		return "read-only"
	}
	return fmt.Sprintf("role-%d", uint8(r))
}

// ErrInvalidToken reports a malformed, forged or expired token.
var ErrInvalidToken = errors.New("invalid token")

// ErrExpiredToken is the ErrInvalidToken of a token that this cluster has signed.
var ErrExpiredToken = fmt.Errorf("%w: it expired", ErrInvalidToken)

// A token is a prefix, which names its type and version, followed by the base64url encoding of
//
//	expiration in Unix seconds (8) | payload | HMAC-SHA256 (32)
//
// The payload is the SHA-256 of the CA certificate in a join token and the Role in a bearer token.
type tokenFormat struct {
	prefix      string
	payloadSize int
}

const expirationSize = 8

var (
	joinTokenFormat   = tokenFormat{prefix: "evac-join-1.", payloadSize: sha256.Size}
	bearerTokenFormat = tokenFormat{prefix: "evac-api-1.", payloadSize: 1}
)

// CreateJoinToken returns a token that admits any number of nodes until ttl has elapsed.
func (a *Authority) CreateJoinToken(ttl time.Duration) (string, error) {
	hash := sha256.Sum256(a.record.Certificate)
	return a.signToken(joinTokenFormat, hash[:], ttl)
}

// GetTokenClusterID returns the ID of the cluster that issued a join token, without verifying it.
func GetTokenClusterID(token string) (string, error) {
	caHash, err := parseCAHash(token)
	if err != nil {
		return "", err
	}
	return formatClusterID(caHash), nil
}

func parseCAHash(joinToken string) (caHash [sha256.Size]byte, err error) {
	body, _, err := joinTokenFormat.parseToken(joinToken)
	if err != nil {
		return caHash, err
	}
	return [sha256.Size]byte(body[expirationSize:]), nil
}

// CreateCredentials returns API credentials that are valid for ttl.
func (a *Authority) CreateCredentials(role Role, ttl time.Duration) (client.Credentials, error) {
	if role != RoleAdmin && role != RoleReadOnly {
		return client.Credentials{}, fmt.Errorf("role %d is unknown", role)
	}
	token, err := a.signToken(bearerTokenFormat, []byte{byte(role)}, ttl)
	if err != nil {
		return client.Credentials{}, err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.record.Certificate})
	return client.Credentials{Version: client.CredentialsVersion, CACertificate: string(certificate), Token: token}, nil
}

// VerifyBearerToken returns the role of token, which excludes the "Bearer " scheme.
func (a *Authority) VerifyBearerToken(token string) (Role, error) {
	payload, err := a.verifyToken(bearerTokenFormat, token)
	if err != nil {
		return 0, err
	}
	return Role(payload[0]), nil
}

func (a *Authority) signToken(format tokenFormat, payload []byte, ttl time.Duration) (string, error) {
	if ttl <= 0 {
		return "", fmt.Errorf("token lifetime %s is not positive", ttl)
	}
	body := append(binary.BigEndian.AppendUint64(nil, uint64(time.Now().Add(ttl).Unix())), payload...)
	key := a.DeriveKey(format.prefix)
	return format.prefix + base64.RawURLEncoding.EncodeToString(append(body, computeMAC(key[:], body)...)), nil
}

func (a *Authority) verifyToken(format tokenFormat, token string) (payload []byte, err error) {
	body, mac, err := format.parseToken(token)
	if err != nil {
		return nil, err
	}
	if key := a.DeriveKey(format.prefix); !hmac.Equal(mac, computeMAC(key[:], body)) {
		return nil, fmt.Errorf("%w: it was not signed by this cluster", ErrInvalidToken)
	}
	if expiration := int64(binary.BigEndian.Uint64(body)); time.Now().Unix() > expiration {
		return nil, fmt.Errorf("%w at %s", ErrExpiredToken, time.Unix(expiration, 0).UTC().Format(time.RFC3339))
	}
	return body[expirationSize:], nil
}

// parseToken splits token without verifying it. Its errors never contain the token.
func (f tokenFormat) parseToken(token string) (body, mac []byte, err error) {
	encoded, ok := strings.CutPrefix(strings.TrimSpace(token), f.prefix)
	if !ok {
		return nil, nil, fmt.Errorf("%w: expected the prefix %q", ErrInvalidToken, f.prefix)
	}
	bodySize := expirationSize + f.payloadSize
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err != nil || len(data) != bodySize+sha256.Size {
		return nil, nil, fmt.Errorf("%w: expected %d base64url-encoded bytes after the prefix", ErrInvalidToken, bodySize+sha256.Size)
	}
	return data[:bodySize], data[bodySize:], nil
}
