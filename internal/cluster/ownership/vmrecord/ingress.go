package vmrecord

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

const (
	// IngressNone is the rule that admits nothing.
	IngressNone = "none"
	// MaxIngressRuleCount and maxIngressBytes limit Spec.Ingress.
	MaxIngressRuleCount = 512
	maxIngressBytes     = 24 << 10
)

// Label is one entry of Spec.Labels.
type Label struct {
	Key   string `cbor:"1,keyasint"`
	Value string `cbor:"2,keyasint"`
}

// IngressRule admits packets to the ports from FirstPort to LastPort. Their source must be in one of Ranges, or be a VM
// that has all of Labels. A rule has at most one of the two, and admits every source without them.
type IngressRule struct {
	IsUDP               bool
	FirstPort, LastPort uint16
	Ranges              []netip.Prefix
	Labels              []Label
}

// NormalizeIngress returns rules with single spaces between their words.
func NormalizeIngress(rules []string) (normalized []string) {
	for _, rule := range rules {
		normalized = append(normalized, strings.Join(strings.Fields(rule), " "))
	}
	return normalized
}

// ParseIngress parses rules of the form "tcp|udp/PORT[-PORT] [from RANGE,... | from KEY=VALUE,...]", and skips IngressNone.
func ParseIngress(texts []string) (rules []IngressRule, err error) {
	if len(texts) > MaxIngressRuleCount || len(strings.Join(texts, "")) > maxIngressBytes {
		return nil, fmt.Errorf("ingress exceeds the limit of %d rules or %d bytes", MaxIngressRuleCount, maxIngressBytes)
	}
	for _, text := range texts {
		if strings.EqualFold(text, IngressNone) {
			continue
		}
		rule, err := parseIngressRule(strings.Fields(text))
		if err != nil {
			return nil, fmt.Errorf("ingress rule %.80q: %w", text, err)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func parseIngressRule(words []string) (rule IngressRule, err error) {
	if len(words) != 1 && (len(words) < 3 || !strings.EqualFold(words[1], "from")) {
		return rule, errors.New("expected the form tcp/80, udp/7000-7100 from 10.0.0.0/8, or tcp/2379 from app=etcd")
	}
	protocol, ports, _ := strings.Cut(strings.ToLower(words[0]), "/")
	if rule.IsUDP = protocol == "udp"; !rule.IsUDP && protocol != "tcp" {
		return rule, errors.New("it must start with tcp/ or udp/")
	}
	firstText, lastText, isRange := strings.Cut(ports, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if firstErr != nil || lastErr != nil || first == 0 || first > last {
		return rule, errors.New("it needs a port or an ascending range of ports from 1 to 65535")
	}
	if rule.FirstPort, rule.LastPort = uint16(first), uint16(last); len(words) == 1 {
		return rule, nil
	}
	for source := range strings.SplitSeq(strings.Join(words[2:], " "), ",") {
		if err := rule.addSource(strings.TrimSpace(source)); err != nil {
			return rule, err
		}
	}
	if len(rule.Ranges) > 0 && len(rule.Labels) > 0 {
		return rule, errors.New("ranges and labels need separate rules")
	}
	return rule, nil
}

func (r *IngressRule) addSource(source string) error {
	if key, value, _ := strings.Cut(source, "="); key != source && key != "" {
		label := Label{strings.TrimSpace(key), strings.TrimSpace(value)}
		if slices.ContainsFunc(r.Labels, func(other Label) bool { return other.Key == label.Key }) {
			return fmt.Errorf("a source must have all labels of a rule, so each value of %.40q needs its own rule", label.Key)
		}
		r.Labels = append(r.Labels, label)
		return nil
	}
	text := source
	if !strings.Contains(text, "/") {
		text += "/32"
	}
	prefix, err := netip.ParsePrefix(text)
	if err != nil || !prefix.Addr().Is4() {
		return fmt.Errorf("source %.40q is no IPv4 address, IPv4 range or KEY=VALUE", source)
	} else if prefix != prefix.Masked() {
		return fmt.Errorf("source %s has host bits; write %s or %s", prefix, prefix.Masked(), prefix.Addr())
	}
	r.Ranges = append(r.Ranges, prefix)
	return nil
}

// validateNetwork checks Ingress, Address and Zone.
func (s Spec) validateNetwork() error {
	if address, _ := netip.ParseAddr(s.Address); s.Address != "" && !address.Is4() {
		return fmt.Errorf("address %.40q is no IPv4 address", s.Address)
	}
	if err := ValidateName("zone", s.Zone); err != nil && s.Zone != "" {
		return err
	}
	_, err := ParseIngress(s.Ingress)
	return err
}
