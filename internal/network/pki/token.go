package pki

import (
	"cmp"
	"crypto/ed25519"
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
	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// Role is what a token permits.
type Role uint8

// The values are part of the token format.
const (
	RoleAdmin Role = iota + 1
	RoleReadOnly
	// RoleJoinAny admits any node, and gives a stable one the signing keys. RoleJoinSpot admits only spot agents.
	RoleJoinAny
	RoleJoinSpot
)

var roleNames = map[Role]string{RoleAdmin: "admin", RoleReadOnly: "read-only", RoleJoinAny: "join", RoleJoinSpot: "join-spot"}

func (r Role) String() string { return cmp.Or(roleNames[r], fmt.Sprintf("role-%d", uint8(r))) }

// IsJoin tells join tokens from bearer tokens of the API.
func (r Role) IsJoin() bool { return r == RoleJoinAny || r == RoleJoinSpot }

// ParseRole reverses Role.String.
func ParseRole(name string) (Role, error) {
	for role, roleName := range roleNames {
		if name == roleName {
			return role, nil
		}
	}
	return 0, fmt.Errorf("role is %.40q, expected admin, read-only, join or join-spot", name)
}

var (
	// ErrInvalidToken reports a malformed, forged, expired or revoked token.
	ErrInvalidToken = wire.NewError("pki.invalid-token", "invalid token")
	// ErrExpiredToken and ErrRevokedToken are the ErrInvalidToken of a token that this cluster has signed.
	ErrExpiredToken = fmt.Errorf("%w: it expired", ErrInvalidToken)
	ErrRevokedToken = fmt.Errorf("%w: it was revoked", ErrInvalidToken)
	// ErrTokenNotFound reports an ID that the registry does not list.
	ErrTokenNotFound = errors.New("no such token")
)

// TokenID is a prefix of the hash of a token. It is no secret.
type TokenID uint64

func (id TokenID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// A token is a prefix, which names its type and version, followed by the base64url encoding of
//
//	version 2: wire-encoded tokenClaims | Ed25519 signature of the prefix and the claims (64)
//	version 1: expiration in Unix seconds (8) | CA hash (32) or Role (1) | HMAC-SHA256 (32)
//
// Only a key of version 1 accepts the second form, which any node that has the secret could forge.
type tokenType struct {
	prefix string
	isJoin bool
}

var (
	joinTokenType   = tokenType{"evac-join-", true}
	bearerTokenType = tokenType{"evac-api-", false}
)

type tokenClaims struct {
	Role       Role   `cbor:"1,keyasint"`
	ExpiryTime int64  `cbor:"2,keyasint"`
	CAHash     []byte `cbor:"3,keyasint"`
	Cluster    KeyID  `cbor:"4,keyasint"`
	CreateTime int64  `cbor:"5,keyasint,omitempty"`
	Nonce      uint64 `cbor:"6,keyasint,omitempty"`
	Name       string `cbor:"7,keyasint,omitempty"`
	Creator    string `cbor:"8,keyasint,omitempty"`
	// Launch is set by SignLaunchToken.
	Launch uint64 `cbor:"9,keyasint,omitempty"`
}

func getKeyID(caHash []byte) KeyID { return KeyID(binary.BigEndian.Uint64(caHash)) }

type parsedToken struct {
	claims     tokenClaims
	isVersion1 bool
	// body is what signature covers.
	body, signature []byte
}

// parseToken does not verify token. Its errors never contain the token.
func (t tokenType) parseToken(token string) (parsed parsedToken, err error) {
	prefix, encoded, _ := strings.Cut(strings.TrimSpace(token), ".")
	if parsed.isVersion1 = prefix == t.prefix+"1"; !parsed.isVersion1 && prefix != t.prefix+"2" {
		return parsed, fmt.Errorf("%w: expected the prefix %q", ErrInvalidToken, t.prefix+"2.")
	}
	const expirationSize = 8
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	switch bodySize := len(data) - sha256.Size; {
	case err != nil:
	case parsed.isVersion1 && t.isJoin && bodySize == expirationSize+sha256.Size:
		caHash := data[expirationSize:bodySize]
		parsed.claims = tokenClaims{Role: RoleJoinAny, CAHash: caHash, Cluster: getKeyID(caHash)}
	case parsed.isVersion1 && !t.isJoin && bodySize == expirationSize+1:
		parsed.claims = tokenClaims{Role: Role(data[expirationSize]), CAHash: make([]byte, sha256.Size)}
	case !parsed.isVersion1 && len(data) > ed25519.SignatureSize:
		claims := data[:len(data)-ed25519.SignatureSize]
		parsed.body, parsed.signature = append([]byte(prefix+"."), claims...), data[len(claims):]
		parsed.claims, err = wire.Decode[tokenClaims](claims)
	}
	if err != nil || len(parsed.claims.CAHash) != sha256.Size || parsed.claims.Role.IsJoin() != t.isJoin {
		return parsed, fmt.Errorf("%w: the text after the prefix is truncated or damaged", ErrInvalidToken)
	}
	if parsed.isVersion1 {
		parsed.body, parsed.signature = data[:len(data)-sha256.Size], data[len(data)-sha256.Size:]
		parsed.claims.ExpiryTime = int64(binary.BigEndian.Uint64(data))
	}
	return parsed, nil
}

func (t tokenType) signClaims(signer ed25519.PrivateKey, claims tokenClaims) (text string, id TokenID) {
	prefix := t.prefix + "2."
	body := append([]byte(prefix), wire.Encode(claims)...)
	id = TokenID(computeID(body))
	return prefix + base64.RawURLEncoding.EncodeToString(append(body, ed25519.Sign(signer, body)...)[len(prefix):]), id
}

// GetTokenClusterID returns the ID of the cluster that issued a join token, without verifying it.
func GetTokenClusterID(token string) (string, error) {
	parsed, err := joinTokenType.parseToken(token)
	if err != nil {
		return "", err
	}
	return parsed.claims.Cluster.String(), nil
}

// Token describes a join token or the bearer token of API credentials.
type Token struct {
	ID            TokenID
	Role          Role
	Key           KeyID
	Name, Creator string
	// CreateTime is zero for a token of version 1.
	CreateTime, ExpiryTime time.Time
	// RevokeTime is zero unless the token was revoked.
	RevokeTime   time.Time
	Revoker      string
	IsKeyRetired bool
}

// DescribeCaller returns what the records of a change say about the holder of t.
func (t Token) DescribeCaller() string {
	if t.Name == "" {
		return t.ID.String()
	}
	return fmt.Sprintf("%s (%s)", t.Name, t.ID)
}

// Validate returns nil if t is accepted now.
func (t Token) Validate() error {
	switch {
	case !t.RevokeTime.IsZero():
		return fmt.Errorf("%w at %s", ErrRevokedToken, t.RevokeTime.Format(time.RFC3339))
	case t.IsKeyRetired:
		return fmt.Errorf("%w by the retirement of key %s", ErrRevokedToken, t.Key)
	case time.Now().Unix() > t.ExpiryTime.Unix():
		return fmt.Errorf("%w at %s", ErrExpiredToken, t.ExpiryTime.Format(time.RFC3339))
	}
	return nil
}

// registerTokenLocked lists a token, and returns its current state.
func (a *Authority) registerTokenLocked(id TokenID, claims tokenClaims) Token {
	a.mergeEntriesLocked([]Entry{{Kind: kindToken, ID: uint64(id), Claims: &claims, RemovalTime: claims.ExpiryTime + int64(tokenRetention.Seconds())}}, true)
	return a.describeTokenLocked(id, claims)
}

func (a *Authority) describeTokenLocked(id TokenID, claims tokenClaims) Token {
	revocation, _ := a.findEntry(kindTokenRevoked, uint64(id))
	key := getKeyID(claims.CAHash)
	return Token{
		ID: id, Role: claims.Role, Key: key, Name: claims.Name, Creator: claims.Creator,
		CreateTime: convertTime(claims.CreateTime), ExpiryTime: convertTime(claims.ExpiryTime),
		RevokeTime: convertTime(revocation.Time), Revoker: revocation.Caller, IsKeyRetired: a.hasEntry(kindKeyRetired, uint64(key)),
	}
}

// VerifyBearerToken describes token, which excludes the "Bearer " scheme, if it is valid.
func (a *Authority) VerifyBearerToken(token string) (Token, error) {
	return a.verifyToken(bearerTokenType, token)
}

// verifyToken also lists a token that was issued by version 1 or without a running node.
func (a *Authority) verifyToken(expected tokenType, token string) (Token, error) {
	parsed, err := expected.parseToken(token)
	if err != nil {
		return Token{}, err
	}
	a.mu.Lock()
	key, secret := a.findKeyLocked(getKeyID(parsed.claims.CAHash)), a.keys[0].secret
	if parsed.isVersion1 {
		key = a.keys[0]
	}
	a.mu.Unlock()
	isSigned := key != nil && !parsed.isVersion1 && key.verifySignature(parsed.body, parsed.signature)
	if parsed.isVersion1 && key.entry.IsVersion1 && secret != nil {
		caHash := sha256.Sum256(key.certificate.Raw)
		isSigned = hmac.Equal(parsed.signature, computeMAC(computeMAC(secret, []byte(expected.prefix+"1.")), parsed.body))
		parsed.claims.CAHash = caHash[:]
	}
	if !isSigned {
		return Token{}, fmt.Errorf("%w: it was not signed by this cluster", ErrInvalidToken)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	id := TokenID(computeID(parsed.body))
	described := a.describeTokenLocked(id, parsed.claims)
	if err := described.Validate(); err != nil {
		return Token{}, err
	} else if parsed.claims.Launch != 0 {
		return described, nil
	}
	return a.registerTokenLocked(id, parsed.claims), nil
}

// TokenRequest describes a token to issue.
type TokenRequest struct {
	Role    Role          `cbor:"1,keyasint"`
	TTL     time.Duration `cbor:"2,keyasint"`
	Name    string        `cbor:"3,keyasint,omitempty"`
	Creator string        `cbor:"4,keyasint,omitempty"`
}

// IssuedToken has the secret text of a token, and for the API what verifies the server.
type IssuedToken struct {
	ID            TokenID `cbor:"1,keyasint"`
	Text          string  `cbor:"2,keyasint"`
	CACertificate string  `cbor:"3,keyasint"`
	ServerName    string  `cbor:"4,keyasint,omitempty"`
}

// GetCredentials returns the contents of a credentials file.
func (t IssuedToken) GetCredentials() client.Credentials {
	return client.Credentials{Version: client.CredentialsVersion, CACertificate: t.CACertificate, Token: t.Text, ServerName: t.ServerName}
}

// IssueToken signs with the newest key.
func (a *Authority) IssueToken(request TokenRequest) (IssuedToken, error) {
	if roleNames[request.Role] == "" || request.TTL <= 0 {
		return IssuedToken{}, fmt.Errorf("role %s is unknown, or token lifetime %s is not positive", request.Role, request.TTL)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	key, now := a.getNewestKeyLocked(), time.Now()
	if key.signer == nil {
		return IssuedToken{}, ErrNoSigningKey
	}
	caHash := sha256.Sum256(key.certificate.Raw)
	claims := tokenClaims{
		Role: request.Role, ExpiryTime: now.Add(request.TTL).Unix(), CAHash: caHash[:], Cluster: a.cluster,
		CreateTime: now.Unix(), Nonce: ids.New[uint64](), Name: request.Name, Creator: request.Creator,
	}
	issuedType := bearerTokenType
	if request.Role.IsJoin() {
		issuedType = joinTokenType
	}
	text, id := issuedType.signClaims(key.signer, claims)
	issued := IssuedToken{
		ID:            a.registerTokenLocked(id, claims).ID,
		Text:          text,
		CACertificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: key.certificate.Raw})),
	}
	if len(a.listTrustedKeysLocked()) > 1 {
		issued.ServerName = getServerName(key.id)
	}
	return issued, nil
}

// initialTokenName names the tokens that are issued together with the cluster.
const initialTokenName = "initial"

// CreateJoinToken returns a token that admits any number of nodes until ttl has elapsed.
func (a *Authority) CreateJoinToken(ttl time.Duration) (string, error) {
	issued, err := a.IssueToken(TokenRequest{Role: RoleJoinAny, TTL: ttl, Name: initialTokenName})
	return issued.Text, err
}

// CreateCredentials returns API credentials that are valid for ttl.
func (a *Authority) CreateCredentials(role Role, ttl time.Duration) (client.Credentials, error) {
	issued, err := a.IssueToken(TokenRequest{Role: role, TTL: ttl, Name: initialTokenName})
	return issued.GetCredentials(), err
}

// ListTokens returns the tokens in the order in which this node has learned of them, expired ones too.
func (a *Authority) ListTokens() (tokens []Token) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, entry := range a.entries {
		if entry.Kind == kindToken {
			tokens = append(tokens, a.describeTokenLocked(TokenID(entry.ID), *entry.Claims))
		}
	}
	return tokens
}

// GetToken returns the current state of a listed token.
func (a *Authority) GetToken(id TokenID) (Token, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entry, isListed := a.findEntry(kindToken, uint64(id))
	if !isListed {
		return Token{}, fmt.Errorf("token %s: %w", id, ErrTokenNotFound)
	}
	return a.describeTokenLocked(id, *entry.Claims), nil
}

// RevokeToken revokes a listed token. It needs no signing key.
func (a *Authority) RevokeToken(id TokenID, caller string) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	entry, isListed := a.findEntry(kindToken, uint64(id))
	if !isListed {
		return fmt.Errorf("token %s: %w", id, ErrTokenNotFound)
	}
	a.mergeEntriesLocked([]Entry{{Kind: kindTokenRevoked, ID: entry.ID, Time: time.Now().Unix(), Caller: caller, RemovalTime: entry.RemovalTime}}, true)
	return nil
}
