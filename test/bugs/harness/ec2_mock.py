"""A mock of the EC2 query API on 127.0.0.1:5000, which records launches and terminations in ec2.log.

Version 2 of its launch template has an instance profile. While the file "throttled" exists, CreateFleet fails with RequestLimitExceeded.
A new instance is unknown to all calls for LISTING_DELAY_SECONDS. The action RestoreInstance stands for a restore from a backup,
which copies the tags of an instance to a new one.
"""
import base64, http.server, os, re, time, urllib.parse
listing_delay = float(os.environ.get("LISTING_DELAY_SECONDS", 0))
instances, fleets = {}, {}

def append_log(text):
    with open("ec2.log", "a") as log:
        print(text, file=log)

def list_values(query, prefix):
    return [value for key, value in query.items() if key.startswith(prefix)]

def format_error(status, code):
    return status, f"<Response><Errors><Error><Code>{code}</Code><Message>{code}</Message></Error></Errors></Response>"

def is_visible(instance):
    return time.monotonic() - instance["launch_time"] >= listing_delay

def create_fleet(query):
    if os.path.exists("throttled"):
        append_log("throttled " + query["ClientToken"])
        return format_error(503, "RequestLimitExceeded")
    if query["ClientToken"] not in fleets:
        tags = {value: query[key[:-3] + "Value"] for key, value in query.items() if key.startswith("TagSpecification.") and key.endswith(".Key")}
        fleets[query["ClientToken"]] = []
        for _ in range(int(query["TargetCapacitySpecification.TotalTargetCapacity"])):
            number = len(instances) + 1
            instance_id = f"i-{number:017x}"
            instances[instance_id] = dict(tags=tags, state="running", launch_time=time.monotonic(), address=f"10.99.0.{10 + number}")
            fleets[query["ClientToken"]].append(instance_id)
            user_data = base64.b64decode(next(value for key, value in query.items() if key.endswith("UserData"))).decode()
            with open(instance_id + ".token", "w") as token_file:
                print(re.search(r"[\w.-]{100,}", user_data)[0], file=token_file)
            append_log(f"launched {instance_id} version {query['LaunchTemplateConfigs.1.LaunchTemplateSpecification.Version']}")
    items = "".join(f"<item>{instance_id}</item>" for instance_id in fleets[query["ClientToken"]])
    return 200, f"<fleetInstanceSet><item><instanceType>m8i.large</instanceType><instanceIds>{items}</instanceIds></item></fleetInstanceSet>"

def describe_instances(query):
    filters = {name: list_values(query, key[:-4] + "Value.") for key, name in query.items() if key.startswith("Filter.") and key.endswith(".Name")}
    requested_ids, items = list_values(query, "InstanceId."), ""
    if any(instance_id not in instances or not is_visible(instances[instance_id]) for instance_id in requested_ids):
        return format_error(400, "InvalidInstanceID.NotFound")
    for instance_id, instance in list(instances.items()):
        fields = {"instance-id": instance_id, **{"tag:" + key: value for key, value in instance["tags"].items()}}
        if is_visible(instance) and instance_id in (requested_ids or [instance_id]) and all(fields.get(name) in values for name, values in filters.items()):
            tags = "".join(f"<item><key>{key}</key><value>{value}</value></item>" for key, value in instance["tags"].items())
            items += (f"<item><instanceId>{instance_id}</instanceId><instanceType>m8i.large</instanceType><instanceState><name>{instance['state']}</name></instanceState>"
                      f"<privateIpAddress>{instance['address']}</privateIpAddress><tagSet>{tags}</tagSet></item>")
    return 200, f"<reservationSet><item><instancesSet>{items}</instancesSet></item></reservationSet>"

def terminate_instances(query):
    for instance_id in list_values(query, "InstanceId."):
        if instance_id not in instances or not is_visible(instances[instance_id]):
            return format_error(400, "InvalidInstanceID.NotFound")
        instances[instance_id]["state"] = "terminated"
        append_log("terminated " + instance_id)
    return 200, "<instancesSet/>"

def describe_template(query):
    profile = "<iamInstanceProfile><name>admin</name></iamInstanceProfile>" if list_values(query, "LaunchTemplateVersion.") == ["2"] else ""
    return 200, f"<launchTemplateVersionSet><item><launchTemplateData><imageId>ami-1</imageId>{profile}</launchTemplateData></item></launchTemplateVersionSet>"

def describe_types(query):
    return 200, "<instanceTypeSet><item><instanceType>m8i.large</instanceType><memoryInfo><sizeInMiB>8192</sizeInMiB></memoryInfo></item></instanceTypeSet>"

def restore_instance(query):
    original = instances[query["InstanceId"]]
    tags = {key: value for key, value in original["tags"].items() if key != query.get("OmittedTag")}
    instances["i-restored"] = dict(original, tags=tags, address="10.99.0.99")
    original["state"] = "terminated"
    return 200, ""

actions = dict(RestoreInstance=restore_instance, CreateFleet=create_fleet, DescribeInstances=describe_instances, TerminateInstances=terminate_instances,
               DescribeLaunchTemplateVersions=describe_template, DescribeInstanceTypes=describe_types)

class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        query = dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        status, body = actions[query["Action"]](query)
        body = (f"<{query['Action']}Response>{body}</{query['Action']}Response>" if status == 200 else body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

http.server.HTTPServer(("127.0.0.1", 5000), Handler).serve_forever()
