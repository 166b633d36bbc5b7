package client

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// CredentialsVersion is the version of the credentials file format.
const CredentialsVersion = 1

// ServerName is the DNS name in the API certificate of every agent. The cluster's private CA
// identifies the cluster, so clients can use any address of any agent.
const ServerName = "api.evac.internal"

// Credentials authenticate a cluster to a client and the client to the cluster.
type Credentials struct {
	Version int `json:"version"`
	// CACertificate is the PEM encoding of the cluster's CA certificate.
	CACertificate string `json:"ca_certificate"`
	// Token is a secret bearer token.
	Token string `json:"token"`
	// ServerName, if set, replaces the constant ServerName. While a cluster has several CAs, it selects
	// the server certificate from CACertificate.
	ServerName string `json:"server_name,omitempty"`
}

// LoadCredentials reads a JSON credentials file.
func LoadCredentials(path string) (Credentials, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Credentials{}, fmt.Errorf("load credentials: %w", err)
	}
	// Editors and shells on Windows add a byte order mark, or write UTF-16. Invalid text fails below.
	data, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	var credentials Credentials
	if err = json.Unmarshal(data, &credentials); err == nil {
		_, err = credentials.parseCertificatePool()
	}
	if err != nil {
		return Credentials{}, fmt.Errorf("load credentials from %s: %w", path, err)
	}
	return credentials, nil
}

// Save writes the credentials to path and syncs the file. A new file gets mode 0600.
func (c Credentials) Save(path string) error {
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return fmt.Errorf("encode credentials: %w", err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(data, '\n'))
	return errors.Join(err, file.Close())
}

// parseCertificatePool validates all fields and returns a pool with the CA certificate.
func (c Credentials) parseCertificatePool() (*x509.CertPool, error) {
	if c.Version != CredentialsVersion {
		return nil, fmt.Errorf("credentials version is %d, expected %d", c.Version, CredentialsVersion)
	}
	if c.Token == "" {
		return nil, errors.New("credentials field token is empty")
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM([]byte(c.CACertificate)) {
		return nil, errors.New("credentials field ca_certificate contains no PEM certificate")
	}
	return pool, nil
}
