package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

var (
	regionPattern = regexp.MustCompile(`^[a-z0-9-]+$`)
	prefixPattern = regexp.MustCompile(`^([\w-][\w.-]*/)*$`)
)

// Location is a directory in a bucket.
type Location struct {
	Endpoint string
	UsesTLS  bool
	Region   string
	Bucket   string
	// Prefix is empty or ends with a slash.
	Prefix string
}

// ParseURL accepts s3://BUCKET[/PREFIX]?region=REGION for AWS, and
// http[s]://HOST[:PORT]/BUCKET[/PREFIX][?region=REGION] for any store with the S3 API.
func ParseURL(text string) (Location, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil {
		return Location{}, fmt.Errorf("invalid object store URL: %w", errors.Unwrap(err)) // The outer error quotes a password.
	}
	location, err := convertURL(parsed)
	if err != nil {
		return Location{}, fmt.Errorf("invalid object store URL %q: %w", parsed.Redacted(), err)
	}
	return location, nil
}

func convertURL(parsed *url.URL) (Location, error) {
	query, path := parsed.Query(), strings.Trim(parsed.Path, "/")
	location := Location{Endpoint: parsed.Host, UsesTLS: parsed.Scheme != "http", Region: query.Get("region")}
	query.Del("region")
	switch {
	case parsed.Hostname() == "" || parsed.Scheme != "s3" && parsed.Scheme != "http" && parsed.Scheme != "https":
		return location, errors.New("expected s3://BUCKET/PREFIX?region=REGION or https://HOST/BUCKET/PREFIX")
	case parsed.User != nil:
		return location, errors.New("credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, not in the URL")
	case len(query) > 0 || parsed.Fragment != "":
		return location, errors.New("the only parameter is region")
	case parsed.Scheme == "s3" && location.Region == "":
		return location, errors.New("an s3:// URL needs ?region=REGION")
	case parsed.Scheme == "s3":
		location.Endpoint, location.Bucket, location.Prefix = "s3."+location.Region+".amazonaws.com", parsed.Host, path
	default:
		location.Bucket, location.Prefix, _ = strings.Cut(path, "/")
	}
	if location.Prefix != "" {
		location.Prefix += "/"
	}
	if location.Region = cmp.Or(location.Region, "us-east-1"); !regionPattern.MatchString(location.Region) {
		return location, fmt.Errorf("region %q may contain only lower-case letters, digits and hyphens", location.Region)
	} else if !prefixPattern.MatchString(location.Prefix) || len(location.Prefix) > 256 {
		return location, fmt.Errorf("prefix %q must have at most 256 letters, digits, dots, hyphens, underscores and single slashes", location.Prefix)
	}
	return location, s3utils.CheckValidBucketName(location.Bucket)
}
