package manifest

import (
	"evac/internal/base/yamlfile"
	"evac/internal/cluster/ownership/vmrecord"
)

// parseIngress returns at least one rule, because a spec without rules admits everything.
func parseIngress(parser *yamlfile.Parser, list yamlfile.Value) (rules []string) {
	if list.IsNull() {
		parser.RecordError(list.Node.Line, "ingress has no value; write [] to admit nothing, or remove the key to admit everything")
	}
	parser.ParseList(list, vmrecord.MaxIngressRuleCount, func(item yamlfile.Value) {
		rule := vmrecord.NormalizeIngress([]string{parser.ParseText(item)})
		if _, err := vmrecord.ParseIngress(rule); err != nil {
			parser.RecordError(item.Node.Line, "%v", err)
		}
		rules = append(rules, rule...)
	})
	if len(rules) == 0 {
		return []string{vmrecord.IngressNone}
	}
	return rules
}
